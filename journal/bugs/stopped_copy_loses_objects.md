# A stopped copy of a cluster loses its offloaded objects

State: assumption

**Found by** a model that reviewed the defaults.

**How it showed.** In the simulation, a cluster rewrote its offloaded slices, and a day later was put back to a copy of its disks. Its objects were gone. After the `--take-over` that the reference advises, it also deleted their successors, which were the last copies of those points.
No answer was wrong or partial: all 60 charts failed.

**Cause.** Copying a directory leaves no mark, so any dead object may be one that a copy needs. Only never deleting would spare them all.

**Fix.** A cluster deletes nothing from a store that lacks an object which it names. The default of `--delete-after` is two days and not an hour, which covers a nightly snapshot and a day to notice.

| Option that lost | Why |
|---|---|
| A copy serves nothing until it has a store of its own | It saves no object, and a cluster that has only moved looks the same |
| Refuse the take-over if objects are missing | A cluster that has lost one object could then never upload again |
| A default of a week or more | The wait begins again with each leader of group 0, so weekly restarts would keep everything for good |

**Tests.** `TestByDefaultACopyFromYesterdayHasAllItsObjects`, `TestACopyThatOutsleptItsObjectsSaysSoAndDeletesNoOthers`.

**Cost.** Deleted points stay in the store for two days. A store that has lost an object frees nothing until that is back or has expired, or the cluster moves to another.
