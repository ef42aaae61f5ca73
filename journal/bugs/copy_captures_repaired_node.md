# A copy of a cluster captured a returning member, which ended the originals

State: fixed
Covers: copy_captures_repaired_node

**Found by** the model that tested the operator's tools in the third session.

**How it showed.** Three of four nodes were copied while the fourth was dead, and the copies ran at other addresses beside the originals. When the fourth started again, the copy called it first. It answered with 2,000 of 10,000 acknowledged points, and the three originals exited with advice to use an empty directory.

**Cause.** A copy keeps the address of a member that did not move with it, and its runs outrank the originals'. A node took any higher run from any caller, and passed it on.

**Fix.** A node vets a connection, a hello or a seed's answer that would move a member to another address (`lobby.vet`). It refuses all of it if the process that would lose its place answers and is in contact with a control group. A caller is also judged by the runs that it relays and those of its control group, if their processes are in contact with one too, so one original may restart. A newcomer that stays refused exits. The exit message says to keep the directory.

**Test.** `TestAMemberThatWasDownDuringACopyReturnsToTheOriginal`, with the member's own directory and an empty one.

**Cost.** A move or replacement takes a few more hellos on each node, and up to 2 s more if the old address is silent. A replacement that could not reach the member is kept out by the nodes that can, and exits after about 20 s.

**Wrong guesses.** Asking only about the caller's member fails while that one original restarts: a dead member shares no group, so the caller's introduction names nobody else. Refusing every relayed run would keep out, for good, the nodes that had accepted a replacement during a partition. So would refusing those of any relayer that is in contact. The first version let a refused newcomer run on, which `TestOneOfTwoNewNodesKeepsTheirName` caught. What remains is in [copy_taken_for_a_move](copy_taken_for_a_move.md).

**Narrowed since.** That rule also refused a single member's successor, which [broke replacements](replaced_node_refuses_to_yield_in_upgrade.md). The rule that replaced it was [too narrow](clones_end_all_originals.md). [members.md](../../docs/internals/membership.md#runs) has the present one.
