# One reader could fill the cluster's room for boards

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** 200 saves at once stored 16 MiB for one name, whose limit is 2 MiB.

**Cause.** Each save checked the owner's room in its node's copy, and the entry checked only the table's limit.

**Fix.** The entry carries a `Leeway`: the copy's version, and the bytes that the owner had left. If more than that has been set since, by anyone, it has no effect and the node checks again.

Requiring an unchanged table would be simpler, but one busy owner could then starve the others. An owner in each item would change the checkpoint and backups. The registry's other limits are the tables' own, which the entry already had.

**Tests.** `TestSavesInFlightTogetherKeepToTheirOwnersRoom`, seen to fail.

**Cost.** It waits for cluster version 6.
