# A scan took hundreds of MiB before it was refused

State: partly fixed
Covers: new

**Found by** the tester of reads, by the peak memory of real nodes that had `--memory 1GiB`.

**How it showed.** 256 formulas over 15,000 devices took 4 s, and raised the gateway's peak to 675 MiB, before their 422. Bins that were far too narrow, over 12 series of a million points on `--cores 16`, took a node from 55 MiB to 872, 872 and 901.

**Cause.** The gateway made the line of every formula and device before it counted them. A worker counted only finished sheets against a call's allowance, so each core's task had all of it.

**Fix.** Lines are counted after each item, and sheets as they grow. The bins then peaked at 365, 416 and 361 MiB.

**What is left.** That is still more than the budget. A folder counts only its merged sheet, and holds up to four times as much, and a copy while it merges.

**Test.** `TestManyFormulasOfManyDevicesAreRefusedBeforeAllArePlanned`. The sharing among tasks was only measured.
