# A restore under a held upgrade made floats of integers

State: fixed
Covers: held_restore_drops_types

**Found by** a model that tested release 0.6.0.

**How it showed.** It exited 0, and they stayed floats. With text it was refused, but only after other groups had stored their points.

**Cause.** Only text was checked, group by group as they went.

**Fix.** A restore from a later version first reads all images, and refuses if it would bring integers or text. A backup names the version that its contents may need, and not its cluster's, so one from version 6 suits version 5.

**Tests.** `TestAnEarlierVersionRestoresAllThatIsAskedOrNothing`, under `restore-version`.

**Cost.** Such a restore reads the images twice.
