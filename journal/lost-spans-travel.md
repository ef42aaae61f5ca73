# How lost spans pass through backups, restores, standbys and renames

It stands.

## The problem

A rule erases a result whose points are gone, unless the source has a lost span there. Release 0.7.0 had no such record, so a restored cluster erased 260 of 260 final means, and an abandoned restore 7 of 21.

**The rule: whoever carries points tells the groups what is lost before the first point or result arrives.**

## A whole restore

| Option | Outcome |
|---|---|
| Record a damaged file's spans when its step fails | They stay lost after the store is mended, and a restore that is cut short records nothing |
| At `--abandon`, count all time before the backup as lost | One lost file makes all history final. Doing better needs the store, which `--abandon` is not given |
| **Count every series' extent as lost first, and put the true record in its place after the last step** | Chosen. It is exact after damaged files, and errs wide only if the last run was cut short |

The asked node reads each image twice more, and each series takes two more records in the log. Retention cannot expire anything in between, as it is refused while a restore is unfinished.

## `restore --match`

A group records the points that it refuses as too old, but results lie in other groups and may come first, or alone. So the restore finds those points beforehand, if the cluster has rules and retention.

The first version took a run that reaches past the cut-off as lost up to the cut-off. That made a window final which had lost no point. Now such files are read once more, about one for each group.

The sources of selected results come from the rules' definitions. Taking all devices with the same labels would be simpler, but `--match power` would then bring the lost spans of a whole foreign cluster.

## Backups without the record

| Option | Outcome |
|---|---|
| Only the cut-offs and spared values | Erases the statistics of a dead device once retention has been lifted |
| All before each series' first point | An older archive never gets statistics |
| **The cut-offs and values, and the times of results before their source's first point** | Chosen. A series' first window is final although it may be whole |

## Standbys

| Option | Outcome |
|---|---|
| Never expire, and erase what the source has expired | A tombstone for each series in each round, and the oldest slices are rewritten each time |
| **Expire by the backup's time, unless the backup says that points may wait for their statistics** | Chosen. The first option's cost comes only then, or with a backup of 0.7.0 that has rules and retention |

The points that fall due between the source's cut-off and the backup never reach a standby. Their span follows from the image's runs and its due values, so a backup stores nothing more.

## Renames

Each group moves its cut-off at its own moment, so a step leaves out what is due by the foremost group's clock. Those points are lost under both names, or the old name's statistic would follow the erasure while the new name's could not be worked out.

We first went by the new name's cut-off, and the spared value by the old name's. With a longer rule at the new name, a point was then both copied and counted as lost. Now both go by the old name's.

A point that waits for its statistics cannot be left out. The new series could take over the old one's cut-off, as in a move, but it may have expired points of its own. So the step waits, without the baton, since rules need that free to write.

A step makes one more request.

## Versions

A backup still has the lowest version that its contents need, so an older standby follows a cluster with no retention and no rules. With rules it is of version 8 even if nothing is lost, since 0.7.0 would run them by its guesses.
