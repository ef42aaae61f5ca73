# After a pause, a crowd of posting devices may never catch up

State: fixed
Covers: known_k17_posts_never_catch_up, K17

**Found by** the project's records (K17). A tester, a model, whose part was recovery, found the cause.

**How it showed.** 30,000 devices posted every 8 s to three nodes of one core, which were 60% idle. After a pause of 10 s the nodes refused 27,000 posts a second and stored under 2,000, for good.

**Cause.** A refusal costs about as much as storing a post, and the device comes back a second later. Refusals held up the writes that were let in, the door took that for a queue, and its limit fell to three requests.

**Fix.** Writes wait in [one line](../line.md), which goes by how much the cluster stores and not by how long writes take. In one run of the tester's script the devices had caught up within 6 s of the pause, and none was refused.

Release 0.5.0 spread its refusals over 0.6 s, and raised `Retry-After` for a crowd. That helped only devices that obey the header, and both are gone.

**Tests.** `TestACrowdThatIgnoresRetryAfterCatchesUp` was the expected failure. `TestLinedUpDevicesCatchUp` and `TestACrowdThatObeysRetryAfterGetsThrough` still pass.

**Cost.** In a lasting overload, a write that is stored has waited about 1.5 s, unless its client is modest.
