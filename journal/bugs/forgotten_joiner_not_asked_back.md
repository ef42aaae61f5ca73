# A restarted heir waited for a lost node that it could not ask

State: fixed
Covers: new

**Found by** the fixer of [override_unknown_joiner_stops_heir](override_unknown_joiner_stops_heir.md), a model, as what that fix left.

**How it showed.** A node that an override had forgotten called the restarted heir, which could not call back. All groups stood still until the heir restarted again.

**Cause.** Only the caller's answer could show that it had joined before the override.

**Fix.** Its introduction shows that too: a run's era is a version of the topology that has its member, and an override leaps past all earlier versions. A node of an older release has no run, and is asked as before.

**Tests.** `TestLostJoinerThatCannotBeAskedBack` failed without the fix. `TestHeirGetsBackItsDiskFromBeforeOthersJoined` runs with and without introductions.

**Cost.** None.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
