# A refused restore stopped all queries

State: fixed
Covers: refused_restore_stops_queries

**Found by** a model that tested release 0.6.0.

**How it showed.** The cluster was left in an unfinished restore, with the backup's rules and slice length.

**Cause.** The cluster was claimed before the version, and the room for boards, were checked.

**Fix.** Both are checked first.

**Tests.** `TestAnEarlierVersionRestoresAllThatIsAskedOrNothing` and `TestARestoreWithoutRoomForItsBoardsChangesNothing`, under `restore-room`.

**Cost.** None.
