# An override and a second promotion revived a deleted rule

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** The heir had missed a promotion, and the deletion of a rule. Promoting it again expired 100 of 100 points.

**Cause.** The fix of [override_revives_deleted_rule](override_revives_deleted_rule.md) spared standbys, whose rules come from their backups. But being a standby can itself be out of date.

**Fix.** A standby notes an override of its control group. Its promotion then suspends retention, and says so. This waits for cluster version 6.

**Tests.** `TestAnHeirThatMissedThePromotionRevivesNoRule`, under the mutant `overridden-standby`.

**Cost.** One more command after such a promotion.
