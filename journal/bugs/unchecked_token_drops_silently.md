# A write whose named token could not be checked was dropped without a trace

State: fixed
Covers: new

**Found by** the tester of reads, with senders that close at once, while two of three nodes were paused for 13 s.

**How it showed.** The writes with a node's own token were stored afterwards. Two with a named token were lost, as [writes.md](../../docs/writes.md#senders-that-leave) allows, but only the one on the express path was counted and logged.

**Cause.** On other paths, the token was checked before the step that accounts for senders that have left.

**Fix.** A refusal of the token passes that step too. Such a write is still not kept.

**Test.** `TestAWriteWhoseTokenCannotBeCheckedIsCounted`.
