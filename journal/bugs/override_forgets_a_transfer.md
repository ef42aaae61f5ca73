# An override forgets a transfer, and its devices are erased

State: fixed

The control group restarted with the newest topology that a survivor had. If that lacked the start of a round which a group had settled, the other group of the transfer took the round for failed. When the giver had settled, both erased the devices: 2 of 8 points were left. When the taker had, the next generation erased the writes that it had acknowledged since.

**Cause.** Only the topology had the whole map, though groups act on it for good. A second hole lay beside it: a giver's old heir took writes as long as neither its node nor the gateway knew a later generation, and erased them once it did.

**Fix.** A `Settle` carries the whole map, and the state keeps it. An override asks each group for that, as it asks for its committed index, before the control group restarts. Later rounds stay in doubt until every group has answered, so one that had no replica left is heard too. A group whose log may have a gap takes no write until it has settled with no round under way. For that reason no round begins if a group was restarted after all had settled.

| Option | Outcome |
|---|---|
| Have every node store a round's start before its halt | One silent node stops all moves, and an old disk still forgets |
| Join the groups' own parts of the map | Smaller entries, but an old heir's part is from another generation |
| Adopt a later map whenever a group shows one | The other group may have erased its copies by then |

If no survivor knew of any label, and a group that had no replica left returns with a map, it answers `unavailable`, and no round begins. A map that names groups which no survivor knows fails the override.

**Tests.** `TestAnOverrideKeepsATransferThatNoTopologyHas`, and the mutants `generation-recall`, `generation-doubt` and `generation-old-writer`.
