# A small node can neither import nor rename much long text

State: open

**Found by** the tester of the operator's tools, on release 0.6.0.

**How it showed.** On a node of 256 MiB, 40 MB of text in one series got 413 at each try. The rename left about 1,900 points under both names. At 1 GiB the import passed.

**Cause.** Both commands send batches of 32 MB, and never divide one. A node stores nothing of a bulk write until it has 100,000 points, whatever their bytes.

**Fix.** None has been tried. The node must keep a short write whole, so the commands should halve a batch that gets 413.

**Tests.** `TestASmallNodeImportsMuchLongText` is expected to fail.
