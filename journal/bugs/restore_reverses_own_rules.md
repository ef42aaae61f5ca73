# A restore reversed the operator's rules

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** An exemption and then a rule for a site were set. The backup had the same exemption, and the site's rule ended up ahead of it. After `--resume`, all 1,000 exempt points expired.

**Cause.** A rule that both lists have takes the backup's place, and the operator's others go first. An exemption is also held behind a narrower rule of the backup, and so behind all that come before that one. Release 0.6.0 does both.

**Fix.** Two lists can contradict each other, so no order is always right, and the merge is as it was. The edit that begins a restore now looks at each two rules that may match one series and differ in time. It refuses, and names a rule to delete, if:

- the cluster has them in the other order, and one is the operator's;
- a rule that only the operator has could lose series to a shorter one of the backup; or
- a bucket's rule of one list would have series pass by a database's rule of the other, to a shorter rule between them.

Release 0.6.0 can leave rules in force beside suspended ones. A change that would merge those is refused too, if it puts one behind a later and shorter one.

Three other orders were tried and undone, as each lost points that 0.6.0 kept: [one](restore_puts_exemption_behind_own_rule.md), [two](restore_drags_exemption_behind.md), [three](shared_rule_passes_backups_exemption.md).

**Tests.** `TestARestoreKeepsTheOrderOfTheOperatorsRules` and `TestResumingPutsNoShorterRuleAheadOfOneInForce`. `TestARestoreShortensNoKeepOrIsRefused` tries random lists, under the mutant `restore-order-of-rules`, and found the third case. `TestARestoreReversesNoRuleThatIsSetMeanwhile`, under `restore-rules-at-commit`.

**Cost.** Some restores are refused that would have lost nothing, as the check goes by selectors and not by the series in the backup. A node of 0.6.0 that runs a restore makes no check.
