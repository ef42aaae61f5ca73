# A restore reversed the operator's rules

State: open

**Found by** a tester of fixes, a model..

**How it showed.** An exemption and then a rule for a site were set. The backup had the same exemption, and the site's rule ended up ahead of it.

**Cause.** A rule that both lists have takes the backup's place, and the operator's others go first. An exemption is also held behind a narrower rule of the backup, as the script `narrow_rule_holds_exemption_behind` shows. Release 0.6.0 does both.

**Fix.** Three were undone, as each lost points that 0.6.0 kept: [one](restore_puts_exemption_behind_own_rule.md), [two](restore_drags_exemption_behind.md), [three](shared_rule_passes_backups_exemption.md). Two lists can contradict each other, so no order is always right.
Not tried: refusing such a restore, or its `--resume`, until the operator has chosen.

**Tests.** `TestARestoreKeepsTheOrderOfTheOperatorsRules` is expected to fail.
