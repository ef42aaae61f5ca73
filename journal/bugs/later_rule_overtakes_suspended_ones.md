# A rule that was set during a suspension went ahead of older exemptions

State: fixed

**Found by** a tester, a model..

**How it showed.** After an override, a rule for a site was added and retention was resumed. The site's alarms then expired, though an earlier rule kept them for ever.

**Cause.** Resuming put the rules in force first. That was meant only for those set before a restore.

**Fix.** That of [rule_beside_suspended_exemption](rule_beside_suspended_exemption.md).

**Tests.** `TestARuleThatIsSetBesideSuspendedOnesWaitsWithThem`.

**Cost.** None.
