# `restore --tokens` brings back a token that the store knows to be revoked

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** After an earlier backup was restored, a token worked again whose revocation a later backup had.

**Cause.** The restore read only the chosen backup.

**Fix.** It also takes the revocations of each cluster's newest backup in the store. One that came after the last backup cannot be known.

**Test.** `TestARestoreLeavesOutATokenThatALaterBackupShowsAsRevoked`.
