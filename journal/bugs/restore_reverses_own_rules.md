# A restore reversed the operator's rules

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** An exemption and then a rule for a site were set. The backup had the same exemption, and the site's rule ended up ahead of it.

**Cause.** A rule that both lists have did not count as a place that later ones must follow.

**Fix.** The third try held: see [restore_drags_exemption_behind](restore_drags_exemption_behind.md).

**Tests.** `TestARestoreKeepsTheOrderOfTheOperatorsRules`, seen to fail.

**Cost.** None.
