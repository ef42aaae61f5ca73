# Writes were dropped silently if their senders did not wait

State: fixed

**Found by** a tester whose 3,000 meters posted and closed. Up to 2,600 were not stored.

**Cause.** The close ended each wait for a turn, and every 503 assumed a sender that would hear it.

**Fix.** The close ends nothing, and a write that fails goes to [the outbox](../outbox.md). What that loses is counted and logged.

**Tests.** `TestAWriteWhoseSenderLeftIsStoredWhateverRefusedIt`, `TestAFullOutboxLosesOnlyWhatItCountsAndLogs` and `TestAWriteWhoseSenderLeftOutlivesAnEarlierLeadersDeleteOfOtherPoints`. The mutants are `outbox-*`.
