# A node in an endless loop never exited

State: fixed
Covers: K19

**Found by** the project's records (K19).

**How it showed.** By reading the code. No such loop is known, so it was never seen on a real node.

**Cause.** A goroutine that computes may yet free its lock, so it put the verdict of a deadlock off for good.

**Fix.** The node exits if one unbroken standstill lasts for 100 dumps, which is ten minutes, and one goroutine computes in 90 of them. It stays if another is as often in a call to the system, since a restart mends no stalled disk. A node that is only slow, as in false_deadlock, moves now and then, and that starts the count anew.

**Tests.** `TestANodeInAnEndlessLoopExits` was expected to fail before the fix. It also has slow work and a stalled disk, which must not end the node.

**Cost.** One step of work that takes ten minutes and shows no progress ends its node. None is known.
