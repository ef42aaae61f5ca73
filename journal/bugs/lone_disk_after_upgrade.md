# A cluster that had grown under 0.5.0 believed its first node's old disk

State: fixed

**Found by** a second tester, with real processes under load.

**How it showed.** A node of 0.5.0 runs alone with no `--seed`, and two others join it. The cluster is upgraded node by node. After a power cut the first node gets back a copy of its directory from when it was alone.
It answers charts without 4,720 confirmed points, and 592 points that it confirms meanwhile are lost.

**Cause.** A node that has grown from one refuses to start without another seed, since only the seeds can show that such a disk is old. But it knew that from a note in `runs`, which 0.5.0 never made. It only logged a warning.

**Fix.** A directory without that note counts as having been alone if it can have been: it is the first node's, or the cluster has had an override. So the upgrade stops at that node until its `--seed` names another.

**Cost.** A cluster that began with several nodes, and has only the first as its seed, must also give that one a second seed. Nothing on its disks tells it from one that grew.

**Test.** `TestADirectoryThatMayHaveBeenAloneNeedsAnotherSeed`. The mutant is `grown-under-older`.
