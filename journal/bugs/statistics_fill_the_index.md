# Results took the room in the index that senders needed

State: fixed
Covers: reader_fills_the_index_with_episodes

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** A rule with four functions filled an index that had been a third full. So did a reader who applied 50 alerts, deleted them, and applied others. New devices then got `no_room`.

**Cause.** A leader could not tell a rule's writes from a sender's, and only live rules counted against a token's limit.

**Fix.** A rule's writes say what they are, and add series only up to 80% of an index. One reader's episodes get 12% at most. Deleted rules count while their results are left.

**Tests.** `TestResultsLeaveRoomInTheIndex` and `TestTheResultsOfADeletedRuleStayItsOwners`.
