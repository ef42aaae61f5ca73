# A held upgrade makes backups that the release before refuses

State: fixed

**Found by** a tester, a model, with real programs of 0.6.1.

**How it showed.** With retention at work, each backup of a cluster that was held at version 6 had version 7. The standby fell behind, and 0.6.1 restored none.

**Cause.** A backup listed the values that were due to be spared at any cluster version.

**Fix.** One function says what a backup has at a version, and an image that needs a higher one than its cluster's is not stored.

**Test.** `TestTheReleaseBeforeTakesTheBackupsOfAHeldUpgrade`, beside 0.6.1 and 0.7.0.
