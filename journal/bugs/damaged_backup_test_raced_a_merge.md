# The test of a damaged backup raced a merge

State: fixed

**Found by** CI, once.

**How it showed.** After `backup --recheck`, the restore of an earlier backup still lacked the file that the test had removed. The test took 13 s there, and takes 3 s on free cores.

**Cause.** Five seconds after a load, the cluster merges old windows into a span. A recheck uploads only the files that the cluster still has, so it could not bring back that one. The restore rightly named it.

**Fix.** The test waits until `status` shows no rewrites, and the reference says what a recheck can mend. None of the test's checks changed.

**Test.** `TestDamagedBackupNamesWhatItLacks`. With a pause of 25 s before the recheck, it failed twice of two times without the wait, and passed both times with it.
