# A second of read errors made a node condemn half of its sound slices

State: fixed
Covers: new (caused by the fix that checks all copies after one is found damaged)

**Found by** The tester of the fixes to copies and removals..

**How it showed.** With EIO on all reads for one second, 882 to 1,718 of 3,008 sound files were marked as damaged, and fetched again. Release 0.4.0 marked one. No answer was wrong.

**Cause.** The first error had all copies read at once, while the fault lasted, and each error was final.

**Fix.** For 30 s after a read error has put all copies in doubt, a read error in those checks is tried again each second.

**Tests.** `TestAShortOutageCondemnsOnlyTheCopyThatWasRead` failed without the fix.

**Cost.** A disk with several truly bad sectors is ready up to 30 s later. An outage of over 30 s still has the copies fetched again, or on a lone node cleared by the scrub or a restart.
