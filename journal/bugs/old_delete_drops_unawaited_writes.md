# After any delete, splits and restarts dropped writes of devices that send and close

State: fixed
Covers: old_delete_drops_unawaited_writes

**Found by** the model that tested the third session's fixes for abandoned writes, links and rules.

**How it showed.** Long after a delete of another series, growth dropped 12 of 765 such writes, and four restarts 14 of 834. None of them was confirmed.

**Cause.** [The fix for K9](k9_write_lands_after_delete.md) brought this. A gateway had no past index for a new group, or for any just after its start. And a leader counted its knowledge of deletes from the first question, and not from the start of its term.

**Fix.** A part for a new group is dated by its ancestor's index. A leader's patrol marks the start of its term.

**Tests.** `TestAnOldDeleteDropsNoWriteWhoseSenderLeft` fails under the mutant `deletes-known-since-term`. `TestAPartForANewGroupIsDatedByItsAncestor` holds the dates.

**Cost.** None. Such a write is still dropped if it arrived before its leader took over and its gateway has just started.
