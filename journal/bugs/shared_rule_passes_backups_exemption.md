# A rule that both lists had passed the backup's exemption

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** The backup kept a site for ever, `power` for 30 days and `debug` for 7. The cluster had the last two. After the restore `power` came first.

**Cause.** My third fix of [restore_reverses_own_rules](restore_reverses_own_rules.md) moved forward each rule that keeps points longer than a later one.

**Fix.** It is undone.

**Tests.** `TestASharedRuleStaysBehindTheBackupsExemption`, seen to fail.

**Cost.** None. Such a restore is now [refused](restore_reverses_own_rules.md) if it would change an order that matters.
