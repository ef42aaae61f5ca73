# A group that needs a reign on slow disks

**Problem.** With one replica down, one restarted, and syncs of 0.6 s, a tiny group once took no writes for 84 s.

**What the simulation showed.** Nothing hangs. The reign takes 14 to 26 s, as its steps wait for some thirty syncs. After that a write to several groups waits for seven to nine, which is about the 4 s that a post has. So the long gaps are runs of posts that each just miss that.

| Settings, on five nodes | Longest time with no write, by seed |
|---|---|
| The simulation's tiny segments and heads, and its short delay of the floor | 23 to 82 s |
| The real size of segments | 23 to 68 s |
| All real settings | 23 to 33 s, and 18 to 28 on eight nodes |

**Tried, and not kept.** Both were measured with the first settings.

| Change | Result |
|---|---|
| No hand-over to the preferred leader while syncs take over 0.3 s. One had failed four times in a row | 23 to 90 s |
| With that, 4 s in place of 2 for a round of the control group | 19 to 90 s |

So the cure is quicker disks. `TestAGroupWithOneReplicaDownAndOneRestartedComesBackOnSlowDisks` holds the real settings to 45 s.
