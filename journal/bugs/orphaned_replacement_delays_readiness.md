# A replacement whose gateway is killed keeps a node from being ready

State: fixed

In the history check with the race detector, a restarted node said for over 90 s that its slices were being restored, though it lacked none. Two of four more runs stalled so too.

**Cause.** A node is ready only once the jobs that began before its start have ended. The steps of a replacement are jobs, which a leader kept for two minutes after its gateway had been killed.

**Fix.** After 15 s with no step, the leader asks the gateway whether the replacement goes on, and otherwise drops its steps.

**Tests.** The faults `old-disk` and `damaged-slices` of `scripts/race.sh`, which meet it only by chance. `TestAGroupWaitsForALongReplacementInAnother` shows that a slow one is kept.
