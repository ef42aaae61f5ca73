# A node with no cluster kept posts without their strings

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** Posts whose senders had left were stored without their strings once the disk was back, and counted as stored.

**Cause.** That of [absent_node_refuses_text_for_good](absent_node_refuses_text_for_good.md). The refusals of a kept post's parser were also counted nowhere.

**Fix.** Text is kept as numbers are, and refusals are counted. That alone would have sent text to nodes of 0.5.0, if the cluster proved to be in that upgrade. So `Way.checkText` stops such a post before it leaves. A kept one is counted as dropped, and its numbers are stored.

**Tests.** `TestNodeComesBackWhenItsDiskDoes` and `TestANodeKeepsTextUntilItKnowsItsCluster`. The second was seen to fail without `checkText`.

**Cost.** None.
