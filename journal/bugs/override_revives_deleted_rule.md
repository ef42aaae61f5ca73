# An override from an old disk expired points by a deleted rule

State: fixed
Covers: override_revives_deleted_rule

Found by a model, from a tester's lead.

**How it showed.** One of three nodes was off while a rule was deleted. The others were lost and overridden. The rule was back, and 100 of 100 points expired, with no warning.

**Cause.** The heir cannot know what was decided without it, and retention began at once.

**Fix.** [Every](override_keeps_rule_of_cut_off_node.md) override of the control group suspends the rules as a restore does, and says so. A standby keeps them, as they count from its backup's time.

**Tests.** `TestAnOverrideFromAnOldDiskExpiresNothingByADeletedRule`.

**Cost.** After such an override, nothing expires until `admin retention --resume`, and expired times are open to writes.
A survivor that kept running while it was cut off looks just like one whose peers have died, so its rules stay in force. The docs say to restart it first.
