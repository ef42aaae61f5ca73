# A split fails a long replacement

State: fixed

**Found by** a tester, a model.

**How it showed.** A replacement of 2.56 million points was being sent while 8 nodes grew to 12. It got 503 in every run in which groups split, although adding nodes should fail no request. Release 0.6.0 does the same.

**Cause.** A split closes the jobs of a replacement's steps, whose slices have devices of both groups. The gateway no longer has those points, so it can begin again only if all were one step.
This is what remains of [restart_fails_long_replacement](restart_fails_long_replacement.md).

**Fix.** The gateway keeps a long replacement's parts in a file with no name, and sends them again to the groups that have lost them, as it did with a short one's. That also covers moves, and steps that lost their holders.

Two other designs were not built. A parent that waits for its open steps is not enough, since a group that has had no step yet must not split either, and overlapping replacements would stop a cluster's growth. A child that inherits the open jobs needs new log entries, and does nothing for moves.

**Tests.** `TestALongReplacementOutlastsASplit`, `TestALongReplacementOutlastsAMoveOfItsDevices` and `TestASpoolGivesBackItsPartsOrSaysThatTheyAreLost`.

**Cost.** The gateway writes the points to its disk once, with no fsync, and each group logs one more empty step. If the file would take over half of the disk's room for backfill it is dropped, and a split gives 503 as before.
