# A rule and full disks waited for each other

State: fixed
Covers: freeing_disk_erases_statistics

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** With the disks full, an operator applied a rule for daily means and shortened the retention. No space came back. The manual's other cure, deleting the raw series, silently took their statistics along.

**Cause.** Statistics were ordinary writes, which stop at the reserve, and points do not expire before their statistics.

**Fix.** While any retention is set, statistics and their replacements may take a third of the reserve, and the oldest are stored first. The manual and the preview of a delete now say that results follow it.

**Tests.** `TestARuleAndFullDisksDoNotWaitForEachOther`. On real disks of 240 MiB, the space was back after 127 s.

**Limit.** If the statistics of the oldest week do not fit there, the rule says that a disk is full, and must be deleted or get more space.
