# An order to follow that a paused node read late undid a promotion

State: fixed

**Found by** the model that tested the fix of [first_follow_undoes_promotion](first_follow_undoes_promotion.md).

**How it showed.** `standby follow --overwrite` hung on a paused node. It was run through another, the cluster was promoted, and writes got 204. The node woke, and its order erased them.

**Cause.** The order was held against the topology that the node first read, which was from after the promotion.

**Fix.** With `--overwrite`, the command first reads the cluster's era, and sends it as a condition. It gives no order if that reading takes over 5 s.

**Tests.** `TestAnOrderThatIsReadAfterAPromotionIsRefused`, under the mutant `standby-sender-first`.

**Cost.** One more request. A command or a node of release 0.6.0 has no such condition.
