# An override on a survivor that was cut off expires points by an old rule

State: open

**Found by** the model that fixed [override_revives_deleted_rule](override_revives_deleted_rule.md).

**How it showed.** In the simulator, one of three nodes was cut off and kept running while a rule was deleted. The others were lost and overridden. The rule was back, and 60 of 60 points expired. A rule that was lengthened would come back in the same way.

**Cause.** An override suspends the rules only if the heir has met no control leader since it started. One that was cut off has met one, and looks just like one whose peers have died.

**Fix.** None yet. Suspending the rules at every override of the control group would close it, and has not been tried. Nothing would then expire after any such override until an operator resumed the rules.

**Tests.** `TestAnOverrideOnASurvivorThatWasCutOffExpiresNothingByADeletedRule` is expected to fail.

**Cost.** None.
