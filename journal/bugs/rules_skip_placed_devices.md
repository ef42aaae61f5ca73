# Rules skip devices in a placed cluster whose groups have split

State: fixed

**Found by** the simulation, once rules met splits and transfers in one run. No release has rules.

**How it showed.** About half of the devices had no statistics and no alerts, and their points expired. `rule list` said `ok`.

**Cause.** A group took a device for its own only if the hash said so. In a cluster that places devices by a label, a split still doubles the modulus, but moves no device.

**Fix.** A group watches every device that has points there and is not arriving, and asks its map where it must know a home.

**Test.** `TestRulesFindEveryDeviceOfAPlacedClusterThatHasSplit`, and `TestRulesMissNoWindowOrEpisodeUnderFaults/both`.
