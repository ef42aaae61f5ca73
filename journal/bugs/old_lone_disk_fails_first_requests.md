# A node on the disk that it had alone failed its first requests

State: fixed

**Found by** a model that tried [a suspicion](../runs/suspicions-0.6.1.md) on real processes.

**How it showed.** A lone node grew to three, and then started on a copy of its disk from before. Up to four of some 290 requests through it got 503 at each of six starts, and two of those waited 4 or 5 s. No answer was wrong. Another old disk failed none in seven starts.

**Cause.** The node took requests as soon as it was open. It then learned that its groups have other voters, closed with `consensus.ErrOutgrown`, and opened again. Requests that were under way stayed with the closed node. They got that error, or called peers over its closed network until their time was up.

**Fix.** A process that starts already holds requests until its node is open, for 2 s at most. That hold now lasts while `Host.MayBeOutgrown`. Six such starts then failed no request.

**Tests.** `TestDiskFromWhenTheNodeWasAloneFailsNoFirstRequest` has real processes, and `TestANodeOnItsOldLoneDiskFailsNoWriteThatItTakesIn` the simulator.

**What failed.** A burst of writes just as the node opens hardly ever shows it. A write must be open as the node closes.

**Cost.** A lone node whose seeds are silent holds its first requests for those 2 s. One that learns only later that its disk is old is not ready meanwhile, and still fails what it has taken.
