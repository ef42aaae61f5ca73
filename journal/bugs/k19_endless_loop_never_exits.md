# A node in an endless loop never exits

State: open
Covers: K19

**Found by** the project's records (K19).

**How it showed.** By reading the code. No such loop is known.

**Cause.** A goroutine that computes may yet free its lock, so it puts the verdict of a deadlock off for good.

**Fix.** None yet. Such a node gives up its leads and fails `/health`. A time limit would end it, but also a node that is only slow, which is what false_deadlock was.

**Tests.** `TestANodeInAnEndlessLoopExits` is expected to fail.

**Cost.** None.
