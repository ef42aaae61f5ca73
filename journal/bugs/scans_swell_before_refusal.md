# A scan took hundreds of MiB before it was refused

State: fixed
Covers: new

**Found by** the tester of reads, by the peak memory of real nodes that had `--memory 1GiB`.

**How it showed.** 256 formulas over 15,000 devices took 4 s, and raised the gateway's peak to 675 MiB, before their 422. Bins that were far too narrow, over 12 series of a million points on `--cores 16`, took a node from 55 MiB to 872, 872 and 901.

**Cause.** The gateway made the line of every formula and device before it counted them. A worker counted only finished sheets against a call's allowance, so each core's task had all of it. A folder also held up to four times what it counted, and a copy.

**Fix.** Lines are counted after each item, and sheets as they grow. A folder merges once it holds half as much again as it counts, and keeps no copy. Such bins, on one node, now raise its heap by 110 to 130 MiB, garbage included, against 150 to 185 with merges at twice the count.
That is still more than the budget, of which the sheets in use are at most 24 MiB, and as much again while they merge. Each running task also has about 1.5 MiB of open bins.

**Test.** `TestManyFormulasOfManyDevicesAreRefusedBeforeAllArePlanned` and `TestAFolderCountsWhatItHolds`. The sharing among tasks was only measured.
