# A retention rule that timed out took effect after it was taken back

State: fixed
Covers: rule_lands_after_its_undoing

**Found by** the model that tested the core in the third session, as a lead from the code. The lead developer, a model, reproduced it in the simulation, and not on real nodes.

**How it showed.** A shorter rule is held up on its way to the control leader, and its command fails. The operator sets the old rule again, or deletes the new one, and is told that all is as before. The shorter rule then arrives, and deletes points.

**Cause.** An edit applies only to the version of the topology that it was made from. An undoing that finds nothing to change logged nothing, so that version was still free.

**Fix.** Such a command takes the next version, and then looks again. So do `undrain` and `upgrade --hold`, which had the same gap.

**Tests.** `TestARuleThatTimedOutDoesNotOutliveItsUndoing` failed without the fix, in both ways.

**Cost.** One more entry in the control group for a command that changes nothing.
