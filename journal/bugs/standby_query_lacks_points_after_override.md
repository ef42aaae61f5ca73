# After an override, a standby's earlier snapshot lacks points

State: fixed

**Found by** a tester of the operator's tools, a model. The manual had it as a limit.

**How it showed.** A snapshot of 640 points gave fewer with the status 200, while fresh queries were rightly refused.

**Cause.** The heir had missed a round, and its log leapt over the snapshot's index, which it then served from what it had.

**Fix.** A standby's replica refuses an index that its log has leapt over, and a gateway refuses a token from before the override.

**What failed.** At first the replica went only by the topology, which shows no backup until all is mended. The standby mends itself so soon that a waiting query came after that.

**Test.** `TestAStandbyRegainsWhatAnOverrideLost`, which used to allow such answers.
