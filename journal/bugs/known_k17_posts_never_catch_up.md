# After a pause, a crowd of posting devices may never catch up

State: partly fixed
Covers: known_k17_posts_never_catch_up, K17

**Found by** the project's records (K17). A tester, a model, whose part was recovery, found the cause.

**How it showed.** 30,000 devices posted every 8 s to three nodes of one core, which were 60% idle. After a pause of 10 s the nodes refused 27,000 posts a second and stored under 2,000, for good.

**Cause.** There are two loops.

1. Every refusal says `Retry-After: 1`, so devices that a pause has lined up come back in one wave each second. The door takes a few of each wave.
2. Refusals take no turns on the cores. They hold up the writes that were let in, the door takes that for a queue, and its limit falls to three requests.

**Fix, for the first.** When many writes are being refused, each refusal is held back for a random time of up to 0.6 s from the request's start (internal/api/waves.go).

**Fix, for the second.** `Retry-After` grows while a crowd is being refused. Each second in which a node refuses over 100 writes, and over a quarter as many as it stores, adds one to the longest wait, up to 10 s. Each other second takes one off. A refusal names a random wait up to that.
The tester's script says that its devices obey the header, but they always wait 1 s. With one line changed so that they read it, they had caught up 46 s after the pause, in one run on a busy host.

**Still open: devices that ignore the header.** The unchanged script still fails: 442 posts a second were stored, and 21,400 refused, which took 2.8 of 3 cores. Only holding a refusal for several seconds would make those fewer, and refusals are promised to come early.
We also tried to excuse up to 0.5 s of a write's time while refusals are many, which showed nothing. A floor of 300 ms under the limit worked for the tester, but lets in seconds of a flood whose writes are costlier than they seem. Reopening the door whenever pings become steadily slow made the simulated crowd pass, but not the real one, and takes a queue for cores for distance. We left all three out.

**Tests.** `TestLinedUpDevicesCatchUp` and `TestACrowdThatObeysRetryAfterGetsThrough` fail without their fixes. `TestRetryAfterGrowsOnlyWhileACrowdIsRefused` covers the rule. `TestACrowdOfRefusalsLetsWritesThrough`, whose devices ignore the header, is expected to fail. It makes requests dear so that 1,000 devices are enough, and they keep up if there is no pause.

**Cost.** A refused write hears so up to 0.6 s later, at 3,000 refusals a second, and up to 20 ms later at 100. It holds its connection meanwhile. In a lasting overload, any refused sender may be told to wait for up to 10 s.
