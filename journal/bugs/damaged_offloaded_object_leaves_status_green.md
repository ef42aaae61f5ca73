# A damaged offloaded object left the status green

State: fixed
Covers: damaged_offloaded_object_leaves_status_green

**Found by** a model that tested release 0.6.0.

**How it showed.** Charts of an emptied or changed object got 503 for good, while `status` exited 0 and no alert fired.

**Cause.** The sweeper compared only keys, and a read recorded no failure of one object. The sweeper also judged all suspects by the first, took a 403 for sound, and never looked for what a child had from its parent. One key that it could not delete kept all later ones.

**Fix.** A listing vouches only by the exact size, and each suspect gets its own read. A node remembers what its reads find, until that is mended or dead. Deleting goes on past a refusal, which the status shows.

**Tests.** `TestTheStatusNamesAnObjectThatIsDamagedUntilItIsMendedOrDead`, under three mutants, `TestTheStatusNamesALostObjectThatOnlyAChildNeeds`, and those of `offload/sweep_test.go`.

**Cost.** One read every 15 s for each damaged object, up to 64 a node. Sizes wait for the cluster's version.

**What went wrong.** A node forgets wrong bytes when it restarts, until the next read.
