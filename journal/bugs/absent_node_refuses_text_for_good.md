# A node with no cluster refused text for good

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** A node with a failed disk gave numbers a 503 and text a 400, so senders dropped their alarms.

**Cause.** `Backend.StoresText` was nil or false both for an old cluster and for one that the node did not know.

**Fix.** It is now `LacksText`, which is true only of a cluster that is known to be old. So the zero value is the safe one.

**Tests.** `TestNodeComesBackWhenItsDiskDoes`, seen to fail, and `TestANodeKeepsTextUntilItKnowsItsCluster`.

**Cost.** None.
