# After a pause, a crowd of posting devices may never catch up

State: partly fixed
Covers: known_k17_posts_never_catch_up, K17

**Found by** the project's records (K17). A tester, a model, whose part was recovery, found the cause.

**How it showed.** 30,000 devices posted every 8 s to three nodes of one core, which were 60% idle. After a pause of 10 s the nodes refused 27,000 posts a second and stored under 2,000, for good.

**Cause.** There are two loops.

1. Every refusal says `Retry-After: 1`, so devices that a pause has lined up come back in one wave each second. The door takes a few of each wave.
2. Refusals take no turns on the cores. They hold up the writes that were let in, the door takes that for a queue, and its limit falls to three requests.

**Fix, for the first.** When many writes are being refused, each refusal is held back for a random time of up to 0.6 s from the request's start (internal/api/waves.go).

**Still open: the second.** The tester's script still fails: 977 posts a second were stored, and 19,800 refused. The host was busy, and the nodes took 2.0 cores before the pause where the tester saw 1.2, so those refusals alone filled the cores. On a quiet host, a like spread at the devices had let them catch up.
We also tried to excuse up to 0.5 s of a write's time while refusals are many. In its one run the host did not even carry the load before the pause, so that showed nothing, and we took it out. A floor of 300 ms under the limit worked for the tester, but lets in seconds of a flood whose writes are costlier than they seem.
What remains is to make refusals fewer: a `Retry-After` that grows with their rate. The script's devices always wait 1 s, and would have to read the header.

**Tests.** `TestLinedUpDevicesCatchUp` fails without the fix. `TestACrowdOfRefusalsLetsWritesThrough` is expected to fail, and was seen to. It makes requests dear so that 1,000 devices are enough, and they keep up if there is no pause.

**Cost.** A refused write hears so up to 0.6 s later, at 3,000 refusals a second, and up to 20 ms later at 100. It holds its connection meanwhile.
