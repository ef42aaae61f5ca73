# One wrong clock offloads the present

State: fixed

**Found by** a tester of the core, a model. Release 0.7.0 has it too.

**How it showed.** With one node a year ahead, today's points went to the offload store, and recent charts and writes then failed while that was down. With it a year behind, the history of its groups came back to the disks. Nothing was lost.

**Cause.** Each leader went by its own wall clock.

**Fix.** A node that moves slices compares its clock with the control group's once a minute, and at once after a jump. It goes by the nearest time that a majority allow.
A tester found that a second node being down undid this. While no majority agrees, a node now keeps its last correction. One that starts at such a time has only its own clock.

**Test.** `TestOneWrongClockMovesNoSlice`.
