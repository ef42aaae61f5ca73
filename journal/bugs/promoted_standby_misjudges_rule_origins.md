# A promoted standby took a backup's retention rule for its operator's

State: fixed

**Found by** a tester, a model, in the fix of [second_restore_in_upgrade_keeps_first_rules](second_restore_in_upgrade_keeps_first_rules.md). No release had it.

**How it showed.** A standby followed a source whose rules were suspended. Its first backup kept `power` for ten years, and a later one for 30 days. After the promotion and a restore of the first, the 30 days stayed, and `--resume --yes` left 1 of 101 points. After an override, a restore could drop the operator's own rule.

**Cause.** The first copy recorded which rules it had brought. Later rounds replaced the rules, but not that record.

**Fix.** A promotion records that all its suspended rules came from a backup.

**Tests.** `TestTheSuspendedRulesOfAPromotedStandbyGiveWayToABackups`, under `promotion-disowns`. No tester has tried this fix.

**Cost.** None.
