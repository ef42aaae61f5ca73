# Episodes showed what a scope hid

State: fixed

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** A token for `{site="north",_measurement!="trading"}` could read each time at which the price had passed a limit.

**Cause.** Episodes were ordinary series of `_alerts`, which that selector picks.

**Fix.** A scope must also have the episodes' source: the device under `_source_measurement`, with each field that an alert of that name has read.

**Tests.** `TestASetReadsEpisodesOnlyWithTheirSources` compares with a model on random scopes, and `TestEpisodesAreOnlyForThoseWhoMayReadTheirSource` asks a node.
