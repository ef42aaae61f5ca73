# An overdue write undid a delete, if it was read just before a pause and another followed it

State: fixed

**Found by** CI, in a test of an overdue write that another follows. On a busy host that failed in 1 of 80 runs.

**How it showed.** One deleted point came back, and in another run nine.

**Cause.** A write is overdue if it lay unread, or if its connection's latest bytes are old. One that was read at once, and was followed by another post, is neither. The test meets that case only if its node runs on for a moment after the signal.

We first suspected the new record of erasures, and then a delay between two readings of the clock. Neither explained nine points, and the faulty lines are those of 0.6.0.

**Fix.** A node also counts the time since it read a request's own last byte.

**Tests.** `TestAWriteThatWasReadAtOnceIsOverdueThoughAnotherFollows`, seen to fail both by express and by net/http.

**Cost.** None.
