# A shorter retention does not free a full disk of a long span

State: open

Covers: shorter_retention_frees_no_full_disk

**Found by** a tester of 0.7.0, a model.

**How it shows.** Old weeks have merged into a span of 64, and the disks are full. A new rule expires 58 of those weeks, but no space returns, and writes stay refused.

**Cause.** The span must first be cut up for its shorter retention. `survey` does not mark that job as one that frees space, so a full disk refuses it as a merge with no gain.

**Fix.** None was tried. The job should count as a purge when its inputs have expired points, and that needs a test that it cannot use up the reserve.

**Test.** `TestAShorterRetentionFreesAFullDisk` is expected to fail. With room on the disk, the same rule frees over three quarters of the bytes.
