# One lost slice stopped `restore --match`

State: fixed
Covers: restore_stops_at_lost_slice

**Found by** a model that tested backups, once, and repeated by the model that fixed it.

**How it showed.** With no copy left of one slice, `restore --match` showed the same progress for four minutes, and then failed as a whole. So did any rerun, and what it had not reached by then was never restored.

**Cause.** Points are checked against the slices at their times. The write was repeated for 90 s, then its whole step was, and that failure stopped all groups.

**Fix.** After the first 90 s, which a holder may need to come back, the restore names the points that it could not check, goes on with the rest, and exits with 1.
The error of a search for a leader named only the last replica that was asked, often a follower. It also gives the last failure that may have been the leader's.

**Test.** `TestARestoreGoesOnPastASliceThatHasNoCopy`, which fails under the mutant `restore-stops-at-lost-slice`.

**Cost.** Each file of the backup that meets a lost slice takes two minutes, four at a time in each group. The restore does not replace the lost slice.
