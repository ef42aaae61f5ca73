# A node whose link lost large packets was never given up

State: fixed
Covers: narrow_node_never_given_up

**Found by** the model that tested the fix of [large_packets_lost](large_packets_lost.md).

**How it showed.** After five times `--dead-after`, such a node was active and kept 8 replicas that took no entry. The removal of a healthy node did not end.

**Cause.** The control leader judged nodes by heartbeats and by a small call, and both passed.

**Fix.** Once in each `--dead-after`, an echo of 9,000 bytes each way follows that call. It has 15 s, which is enough at 10 kbit/s. A node is given up when its echoes have been lost for `--dead-after`, while a third node's came back. It returns once one comes. Nodes are not judged so before cluster version 4, as older ones send no echo.

We did not pad the call itself: a control leader with such a link would have given up all the others.

**Tests.** `TestANodeThatLosesLargePacketsIsGivenUpUntilItIsMended` fails under the mutants `narrow-kept` and `narrow-revived`, and `TestAControlLeaderThatLosesLargePacketsGivesUpNobody` under `narrow-blames-all`.

**Cost.** The control leader exchanges 18 kB with each node every 30 s. Giving up such a node takes up to about 75 s at the default.

**Limits.** It takes a third node to tell whose link it is, and the control leader does not judge itself.
