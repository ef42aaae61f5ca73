# A node on the disk that it had alone fails its first requests

State: open

**Found by** a model that tried [a suspicion](../runs/suspicions-0.6.1.md) on real processes.

**How it showed.** A lone node grew to three, and then started on a copy of its disk from before. Up to four of some 290 requests through it got 503 at each of six starts, and two of those waited 4 or 5 s. No answer was wrong. Another old disk failed none in seven starts.

**Cause.** The node takes requests as soon as it is open. It then learns that its groups have other voters, closes with `consensus.ErrOutgrown`, and opens again. Requests that are under way stay with the closed node. They get that error, or call peers over its closed network until their time is up, and then blame those.

**Fix.** None has been tried. Such requests could be handed to the node that opens next.

**Tests.** `TestANodeOnItsOldLoneDiskFailsNoWriteThatItTakesIn` is expected to fail. It showed the bug at 150 seeds of 150, and at none of 24 with the node's latest disk. It sends no queries.

**What failed.** A burst of writes just as the node opens hardly ever shows it. A write must be open as the node closes.
