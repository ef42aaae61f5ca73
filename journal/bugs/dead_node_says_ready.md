# A node that nobody could call said that it was ready

State: fixed
Covers: new

**Found by** the tester of the fixes to copies and removals, a model, on real processes.

**How it showed.** A joiner with a wrong `--advertise` answered `/ready` with 200 after `--dead-after`.

**Cause.** It was then dead to the cluster and had no replicas, so it had nothing to catch up with.

**Fix.** A node that the topology shows as dead is not ready, and names its advertised address.

**Test.** `TestNodeThatCannotBeCalledIsNotReady` failed without the fix.

**Cost.** A node that was dead is ready only once the control leader has called it back.
