# Three control voters wait after a power cut that one does not come back from

State: assumption
Covers: new

**Found by** argument, as what [the fix of K18](known_k18_restart_beside_dead_node.md) leaves.

**How it shows.** A cluster of fewer than five machines loses power, and a control voter does not boot. Or one is down, and another crashes before the first has been dropped. Requests fail until it returns or is overridden. No answer is wrong.

**Why no system can do better.** "B's disk is sound" looks the same as "A and B confirmed writes while C was off, and B's disk is old". Only a further machine or an operator can say which. Two small voters are those machines.
For the same reason, a cluster of one node does not start on a damaged log.

**Test.** `TestThreeNodesWaitAfterAPowerCutThatKillsOne`.
