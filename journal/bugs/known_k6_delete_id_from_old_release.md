# A repeated delete erased corrections

State: fixed
Covers: known_k6_delete_id_from_old_release

**Found in** the project's own records (K6). A model wrote the script.

**How it showed.** A delete under 0.3.0, a correction, an upgrade, a backup and a restore: the repeat of that delete then erased the correction. So did a repeat after a few thousand later deletes, on small nodes.

**Cause.** Such a delete claimed no ID. Only each group's record of its progress stopped a repeat, and those records are not in backups, and have a small share of memory.

**Fix.** A claim takes their place: in a backup, and in the live cluster before a group can forget them. It has no totals, since one group cannot know that all had finished, so the repeat gets 400 and deletes nothing.

**Tests.** `TestARestoredClusterKnowsTheDeletesFromBeforeClaims` and `TestADeleteFromBeforeClaimsOutlastsItsProgress`, which fail under the mutants `old-id-backup` and `old-id-claim`. The script passes.

**Cost.** A group that has such records claims them once, during a delete, which then needs the groups that own those IDs.

## An ID was forgotten after 65,536 later ones

Its repeat then deleted again. We first left that open, since no fix fits in bounded memory: an ID is any text, and says nothing of its age. But the memory that it needs is small.

**Fix.** From cluster version 4 on, an ID whose claim is dropped is spent. Its owner keeps 8 bytes of its hash for good, in checkpoints and backups too, and its repeat gets 400 and deletes nothing.

**Tests.** `TestADeleteIsKnownHoweverManyFollowIt`, `TestNoIDIsGrantedTwice` and `TestARestoredClusterKnowsItsSpentIDs`, which fail under the mutants `spent-*`.

**Cost.** Each delete with an ID takes 10 bytes of one group's index for good, which `shardline_index_fullness` counts: 10 MB for a million deletes. After as many, a new ID is taken for a spent one about once in 10^13 times, and refused.

**What lost.** A filter of fixed size fills up, and then refuses every delete. So would a limit on the count, as the command and the Go client give each delete an ID.

What a cluster forgot before version 4 is gone, and a restore into a cluster of an earlier version leaves the spent IDs out. A backup that an older release made lacks the IDs of 0.3.0, and nothing can add them.
