# A small node could neither import nor rename much long text

State: fixed

**Found by** the tester of the operator's tools, on release 0.6.0.

**How it showed.** On a node of 256 MiB, 40 MB of text in one series got 413 at each try. The rename left about 1,900 points under both names. At 1 GiB the import passed.

**Cause.** Both commands sent batches of 32 MB, and never divided one. A node stores nothing of a bulk write until it has 100,000 points, whatever their bytes.

**Fix.** The node must keep a short write whole. So the Go client's `BulkWriter` sends the halves of a request that gets 413, in turn, and divides later ones beforehand.

One of two renames then still failed, saying that points kept coming. Its own copies most likely set off seals and merges, and its step never shrank. A step that keeps failing is now halved by its own length, and five of five runs passed. `TestARenameShortensAStepThatKeepsFailing` fails without that.

**Tests.** `TestASmallNodeImportsMuchLongText`, under the mutant `bulk-halves`.

**Cost.** Points that a node stored before its 413 count as replays.
