# An earlier delete dropped the posts that came while a cluster restarted

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** 40 devices posted and closed while three nodes came back. All 40 posts were dropped, for a delete of another device over a minute before.

**Cause.** A gateway that has just started knows no cut, so every bar seemed to overtake its posts. A new leader dated all earlier bars to the start of its term, and took those before its checkpoint to name every point.

**Fix.** The record of [late_write_undoes_erasure_after_move](late_write_undoes_erasure_after_move.md) outlasts restarts, and so do its ages. A bar has its machine's uptime, and the leader logs an erasure's age whenever that has doubled. Before it refuses a post, a leader asks the node that logged the bar, and the group's voters.
[delete_before_outage_drops_later_posts](delete_before_outage_drops_later_posts.md) has the case in which none of them knows.

**Tests.** `TestAnEarlierErasureDropsNoPostWhileAClusterComesBack` has that case. `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames` has a gateway that is cut off, and `TestTheReplicasOfALeaderThatIsGoneKnowWhenItErased` a dead leader.

**Cost.** About 22 small entries in each group over the 30 days after an erasure, and never more than one for each look at the chores. A refusal waits up to 250 ms for a silent node. A delete's 30 ms now count from its bar's commit.

**What failed.** One clock for the whole cluster was dropped on paper: a node whose view of it lags would make a fresh delete seem old.
