# A rule whose node had paused applied after it was taken back

State: fixed
Covers: abandoned_rule_outlives_undoing

**Found by** the model that tested the third session's fixes for abandoned writes, links and rules.

**How it showed.** A node paused while it set a rule of one hour. The operator gave up, and set the old rule again through another node. When the first woke, its rule took effect and deleted points.

**Cause.** [The first fix](rule_lands_after_its_undoing.md) stops a proposal that is already made. A node that wakes reads the newest topology and proposes anew, before it has noticed that its caller has gone.

**Fix.** Between reading a topology and proposing the next, an edit asks the kernel whether its caller is still connected. An undoing that begins after that takes the version which the proposal needs. A proxy that keeps the connection open hides that the caller has gone.

**Tests.** `TestARuleWhoseNodePausedDoesNotOutliveItsUndoing` fails under the mutant `edit-abandoned`.

**Cost.** None.
