# A repeated delete erased corrections

State: partly fixed
Covers: known_k6_delete_id_from_old_release

**Found in** the project's own records (K6). A model wrote the script.

**How it showed.** A delete under 0.3.0, a correction, an upgrade, a backup and a restore: the repeat of that delete then erased the correction. So did a repeat after a few thousand later deletes, on small nodes.

**Cause.** Such a delete claimed no ID. Only each group's record of its progress stopped a repeat, and those records are not in backups, and have a small share of memory.

**Fix.** A claim takes their place: in a backup, and in the live cluster before a group can forget them. It has no totals, since one group cannot know that all had finished, so the repeat gets 400 and deletes nothing.

**Tests.** `TestARestoredClusterKnowsTheDeletesFromBeforeClaims` and `TestADeleteFromBeforeClaimsOutlastsItsProgress`, which fail under the mutants `old-id-backup` and `old-id-claim`. The script passes.

**Cost.** A group that has such records claims them once, during a delete, which then needs the groups that own those IDs.

## Still open

An ID is forgotten after about 65,536 later ones, and its repeat then deletes again. `TestADeleteIsKnownHoweverManyFollowIt` shows it.

No fix fits in bounded memory. An ID is any text that the client chooses, and says nothing of its age. With finitely many states, two different sets of used IDs lead to the same state. An ID that is in only one of them
must be refused after one history and accepted after the other. A filter that errs towards refusing fills up, and then refuses every delete. Sparing what is newer needs the time of the first try, which is what was forgotten.
Keeping every ID for good would do, at the price of a state that grows with each delete. We did not build that.

A backup that an older release made lacks the IDs of 0.3.0, and nothing can add them.
