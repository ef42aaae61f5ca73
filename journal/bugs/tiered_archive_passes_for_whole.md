# A backup that shared archived or rotten files passed for whole

State: fixed
Covers: backups_share_rot

**Found by** models, with a mock of S3 and by reading the reference.

**How it showed.** A file in an archive tier of Intelligent-Tiering is listed like any other, and rot changes neither size nor time. Every later backup shared such a file, and none could be restored.

**Cause.** A listing vouched for any class but two, and a file was read back only once.

**Fix.** A listing vouches only for classes that are known to be ready. Backups read each shared file every 30 days. [backup-scrub.md](../backup-scrub.md) has the options.

**Tests.** `TestOnlyAReadVouchesForAnObjectThatMayBeArchived`, `TestBackupsMendRotWithinTheScrubPeriod`, `TestEveryObjectFallsDueOncePerPeriodOnAnySchedule`.

**Cost.** The newest backup's bytes are read once a month. In other classes, a backup makes two more requests for each file.
