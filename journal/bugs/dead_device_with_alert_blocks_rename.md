# A dead device with an open alert kept its spared value, and blocked renames

State: fixed

**Found by** a tester of the operator's tools, a model, on a real node. No release had it.

**How it showed.** A device's last points expired before they were sealed, while its alert was open. `states` still showed its value, and each rename of its site was refused until the next seal.

**Cause.** The entry that [records such a value](expiry_ends_a_dead_devices_episode.md) waits for the leader to log it. The leader looked only at devices that had changed in a way that an expiry in the head does not.

**Fix.** It also looks at those whose value an entry waits for. No entry applies differently.

**Test.** `TestADeviceThatDiesUnsealedWithAnOpenAlertSparesNoValue`.
