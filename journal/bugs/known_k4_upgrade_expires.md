# An upgrade expired stored points

State: fixed
Covers: known_k4_upgrade_expires

**Found in** the project's own records (K4). A model wrote the script.

**How it showed.** Under 0.3.0 a rule for `{_db="plant/raw"}` matched nothing that this bucket wrote. When the version rose by itself, it did, and 93 of 100 points went.
Mending the rules of 0.4.0 would have done the same to clusters on that release.

**Cause.** A rule's meaning went by the cluster's version, and nobody was asked when that changed.

**Fix.** The topology that raises the version also records the one that the rules came from. While some rule may have meant something else there, the groups log both readings of the list, and
keep each series for the longer time. `status` and `admin retention` say so, and `--resume` counts the difference and ends it. Other changes can be made meanwhile, and confirm nothing:
otherwise an operator could not lengthen one of two such rules without losing the other's points.

**Tests.** `TestAnUpgradeKeepsTheLongerMeaningUntilItIsConfirmed` has a case for each difference, and `TestAnUpgradeExpiresNothingUntilThatIsConfirmed` upgrades a simulated cluster. It fails under the
mutant `former-rules`. The script passes. We also rolled three real nodes from 0.4.0, back and forward: 1,000 of 1,000 points stayed, and `--resume` counted the 600 that then went.

**Cost.** Until `--resume`, a disk holds more than the rules say. Coming from 0.3.0 with a rule for a bucket, that is every series with an `_rp`. The test for "may have meant something else" looks only at
the rules, so it also marks lists that keep the same points either way. `--resume` then counts none, and needs no `--yes`.

The tester of this fix saw a way round it in the code: from 0.3.0, with one node on 0.4.0 and the others on this release, the version rose to 0.4.0's and the rules got their new meaning unconfirmed.
A cluster with rules now rises only to the newest version. `TestAnUpgradeByWayOfTheLastReleaseExpiresNothing` fails under the mutant `rise-by-steps`. If the control leader itself runs 0.4.0, it still raises the version as that release does.
