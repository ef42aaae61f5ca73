# An override on a survivor that was cut off expires points by an old rule

State: fixed

**Found by** the model that fixed [override_revives_deleted_rule](override_revives_deleted_rule.md).

**How it showed.** In the simulator, one of three nodes was cut off and kept running while a rule was deleted. The others were lost and overridden. The rule was back, and 60 of 60 points expired. A rule that was lengthened would come back in the same way.

**Cause.** An override suspended the rules only if the heir had met no control leader since it started. One that was cut off has met one, and looks just like one whose peers have died.

**Fix.** Every override of the control group suspends the rules.

**Tests.** `TestAnOverrideOnASurvivorThatWasCutOffExpiresNothingByADeletedRule` failed without the fix.

**Cost.** Nothing expires after such an override until an operator resumes the rules.
