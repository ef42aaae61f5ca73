# A default name was taken for a claim to a member

State: fixed
Covers: reused_address_twin, new_node_takes_live_identity, swapped_addresses, damaged_topology_after_move

**Found by** the testers of the core and of the operator's tools, and the reviewer of the design, which are models, on real processes of 0.4.0.

**How it showed.** With no `--name`, a new node at an address that a member had left took that running member's ID, and up to 261 acknowledged points were lost. Nodes that swapped addresses refused to start.
A node that had moved, and whose `topology` was damaged, joined as a fourth member and deleted its replicas.

**Cause.** A process's name defaulted to its present address, and a member's to its first. The code compared the two as if an operator had given both. Only `topology` said whose a directory was.

**Fix.** A process with a directory answers with its member's name, and only a given `--name` is checked against it. An empty directory with no name finds its member by present address, or joins under a free name.
The file `runs` also names the cluster and the member. The [fence](replaced_node_returns.md) covers whatever still goes wrong.

These leads, from reading the code, are mended with it:

- A directory of another cluster whose `topology` was lost joined with that cluster's log. It is refused, and so is a log that no file accounts for.
- EIO on `topology` kept the node down. It counts as damage.
- A node that was its own only seed waited for ever with a damaged `topology`. It asks the peers in `runs`, and a lone node exits and names the file.

**Tests.** `TestNodesWithoutNamesChangeAddresses`, `TestADirectoryOfAnotherClusterIsRefused`, `TestWhichMemberADirectoryIs`, `TestOnlyABadSectorMakesAnUnreadableTopologyDamaged`,
`TestTheOnlySeedGetsItsTopologyFromThePeersThatItKnew` and `TestALoneNodeNamesItsDamagedTopology`. The history check has the faults `move` and `swap`; its nodes have names, so 0.4.0 passes those two.

**Cost.** A directory of an older release whose `topology` was deleted must be emptied.

**What is left.** A directory that no release with `runs` has opened, and whose `topology` is damaged, still takes the member of its name on trust: nothing in it names its cluster.
A nameless new node at the address of a nameless member that is down replaces that member, as it cannot be told from its new disk.
