# A node that woke under load stalled the sound ones

State: fixed

**Found by** the model that tested release 0.6.1 under stress.

**How it showed.** One node of three was paused for 20 s under 1.2 million points a second. When it woke, the other two took each other for silent, and 17 to 40% of the next posts through them got 503.

**Cause.** Raft read the woken follower's entries from the log under the replica's lock. The next message for that replica waited for the lock on its connection's reader, and the pulses waited behind it.

**Fix.** The log is read outside the lock, and a busy replica's messages go to an inbox. See [catching-up.md](../catching-up.md).

**Tests.** `TestAFollowerThatCatchesUpFromASlowLogHoldsUpNobody` fails under the mutant `log-read-locked`, and `TestAPulsePassesTheMessagesOfABusyReplica` under `inbox-waits`.
