# Going back to 0.3.0 expired what a bucket's rule had kept

State: fixed
Covers: going_back_expires_kept_buckets

**Found by** a model, as a lead. The model that fixed it showed it on three real nodes.

**How it showed.** A bucket was exempted from a default of 30 days, before the upgrade or under `--hold`. This release then took 100 days of its points. After going back, 30 were left.
[The count](going_back_expires_held_rule.md) could not warn of points that came after the change.

**Cause.** Release 0.3.0 cannot match a bucket, so this release keeps every series with an `_rp` until the version rises. It put that protection only into the rules that its own leaders logged. A leader of 0.3.0 logs the topology's list as it stands.

**Fix.** The protection is now a rule of that list, the **guard**, which every release reads alike. A change adds it with the rule that needs it. If an older release set the rules, a leader adds it before it logs them.
Only a counted change removes it: `--resume` after the upgrade, deleting the last rule for a bucket, or deleting the guard once none needs it. A count no longer includes points that only 0.3.0 would delete, as there are none.

**Tests.** `TestAChangeUnderAHoldLeavesGoingBackNothingToDelete` and `TestWhatIsKeptUnderAHoldOutlastsGoingBack`, under the mutants `guard-*`. `TestRulesAgreeWithAPlainModel` holds 0.3.0's reading to this release's.
On the real nodes all 100 points stayed. Release 0.3.0 listed the guard, changed other rules beside it, and counted 60 points when asked to delete it.

**Cost.** One more rule in the list. After going back, series with an `_rp` are kept until the operator deletes it, though 0.3.0 expired them before. The same holds if a leader of 0.4.0 raises the version.
If only 0.4.0 ever ran under the hold, there is no guard.

**Rejected.** Refusing a bucket's rule under a hold does nothing for rules that are older. Removing the guard by itself when the version rises would expire points with no count, if 0.3.0 had deleted the bucket's rule meanwhile.
