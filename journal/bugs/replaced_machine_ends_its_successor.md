# A replaced machine that booted first made its successor exit

State: fixed
Covers: replaced_machine_ends_its_successor

**Found by** a model that tested the third session's fixes.

**How it showed.** After a power cut, a machine that had been replaced booted first, at an address that was still a seed. Its successor exited with 3, and so did it once it met a peer. The cluster stayed down.

**Cause.** The fix of [copy_rerun_evicts_original](copy_rerun_evicts_original.md) made every start give way to any process that answers as the member, whatever their ranks.

**Fix.** A process at another address that the directory's run outranks counts only if it is in contact with a control group. A directory whose topology does not yet list its address still gives way to any, as it may be a copy that the cluster has never accepted.

**Test.** `TestAReplacedMachineThatBootsFirstDoesNotEndItsSuccessor`, for a replacement and for a move.

**Cost.** A successor that stopped before it had saved its new address in the topology still gives way, and must be started again.
