# An override brings a revoked token back

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A token was revoked while one node of three was down. The other two were then lost, and the third overrode them. The token worked again, and the command's output did not mention tokens.

**Cause.** The heir lacked the revocation. An override suspended retention for that reason, but not named tokens.

**Fix.** An heir cannot tell an idle majority from one that went on without it, so only the operator knows. From cluster version 8, an override that restarts the control group or the registry's
suspends the grants that it finds, until `token resume`. They get 503, so senders keep their points. Grants that are made later work at once, and a cluster without any notices nothing.

**Cost.** After such an override, clients with named tokens wait for the operator, who needs a node's own admin token. An override of the registry's group alone takes 2.2 s longer, for the leases to end.

**Not chosen.** A revocation that waits for every replica would fail whenever one is down, as a stolen one is. Dropping all tokens would make every sender need a new one.

**Two holes, found later** by the developers and testers, all models. The rule is now that a suspended grant does nothing, and that the control group takes no log of the registry that an override has restarted without suspending them.

- The rules of a suspended token ran on. They now wait, and catch up after `token resume`. The week after which points stop waiting for a rule does not run meanwhile.
  That week also went on counting after a rule from single sign-on had its scope again, so a later stop let its points expire at once. It now begins anew.
- If the command was cut short between the restarts of the two groups, and the lost nodes came back, the control group went on and suspended nothing. Its leader now suspends before it covers a position that has leapt with no reign, and so does a replica before it claims a reign from such a log.
  A scan has such a log covered before it answers, and a keyring reads the suspension from its node's topology and not from its lease. Without that, the token worked until the first write.

**Not chosen.** A mark in the registry's own state would travel with the heir, but into backups and standbys too. Changing the topology as a cover is applied would need every build to encode it alike.

**Cost of those.** Alerts that were applied with a named token, an admin's too, do not open until the operator resumes it. A lone node that goes on without the end of the registry's log suspends its tokens too.
A page has one more byte, and the first scans after a reign take a cover and a second cut.

**Backups and status,** found by another tester. `status` did not report a suspension, and a backup made during one brought the tokens back in force. A backup now records it. A restore with `--tokens` then suspends all grants, before it stores any,
and so does a standby with `--tokens`, until it shows a backup with none suspended. Leaving those tokens out of the backup would have given their senders 401 after a promotion. Rules that come without their tokens still go on, as after any such restore.

**Seen on the way.** In one of 121 seeds, a lost node that woke still led the old membership, met the heir's cut, and stood aside with its data, as a replica with another history does. So the test does not ask the cluster to settle.

**Tests.** `TestARevokedTokenStaysRevokedAfterAnOverride`, `TestTheRulesOfSuspendedTokensWaitWithTheirPoints`, `TestARevokedTokenStaysOutWhenAnOverrideIsCutShort`, `TestAReignHidesNoOverrideThatWasCutShort`, `TestARuleThatHasRunAgainGetsAnotherWeek`, `TestABackupKeepsTokensSuspended`,
`TestASuspendedTokenAndItsTicketAllowNothingUntilTheyAreResumed` and `TestASuspendedGroupGivesNoScope`, with the mutants in `suspended-grants.sh`.
