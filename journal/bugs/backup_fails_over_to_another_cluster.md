# `backup` and `restore` could go on in another cluster

State: fixed
Covers: backup_fails_over_to_another_cluster

**Found by** the model that tested the operator's tools in the third session, as a lead from the code. The lead developer, a model, reproduced it with a stand-in for the failing node.

**How it showed.** When its node fails, the command asks the members' addresses. If one led to another cluster, that cluster was backed up, with exit 0.

**Cause.** Nothing in the request said which cluster was meant.

**Fix.** The first answer names the cluster, and later requests carry that. Another cluster's node refuses. A node of an older release does not check.

**Tests.** `TestABackupFailsOverToNoOtherCluster` fails under the mutant `backup-meant`.

**Cost.** None.
