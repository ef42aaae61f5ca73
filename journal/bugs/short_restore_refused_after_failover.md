# A short restore was refused after it had succeeded

State: fixed

**Found by** a tester of the operator's tools. Release 0.6.0 does the same.

**How it showed.** The node that ran a whole restore was killed between its end and the answer. The command went on through another, and failed with "the cluster is not empty". All points were there.

**Cause.** A repeat was known only by the restore's number, which the client learns from a line of progress. A restore can begin and end between two lines.

**Fix.** The command already draws an attempt. The edit that ends a restore now records a hash of it and of the restore, in `Topology.RestoreEndedBy`, and a repeat that matches succeeds. It is recorded at the end, so that it also covers a command that finishes another's restore. It lies outside `Restore`, which `retention.Basis` must hash alike in all releases.

The field waits for cluster version 6, so the fault remains until an upgrade is complete. A line sent before the first step would need no field, but can be lost with its node.

**Cost.** One more key in the topology.

**Closed.** [Upgrades now roll only from cluster version 6](../dropping-old-versions.md#raising-it-to-version-6). So the field is always written.

**Tests.** `TestARestoreWhoseAnswerWasLostSucceedsWhenRepeated`, seen to fail.
