# A node that opens its data says that it waits for `shardline create`

State: fixed

**Found by** a tester of release 0.7.0.

**How it showed.** While a restarted node read its log, `/ready` and every request said that it waited for its cluster, and that `shardline create` makes a new one. That is bad advice in an outage.

**Cause.** The process had one reason for the whole time before its node ran.

**Fix.** A member says that it is opening its data.

**Test.** `TestAMemberThatStartsDoesNotAskForANewCluster`.
