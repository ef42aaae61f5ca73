# Where holds, units and the labels of devices live

Three releases guessed a sensor's hold and which series are separate devices, and each guess made wrong answers. So the cluster is told. The
question was where to keep that, given that an answer at a token must not change, through any node, and that a dashboard must not get dearer.

| Option | Snapshots | Cost to a query | Verdict |
|---|---|---|---|
| The registry, beside tokens and boards | Free, as it lies in a home group and so in the cut | One more call, to a group that may be down and has none of the query's series. Retention in every other group needs the holds too | Not built |
| The topology, read as it is now | None: an answer at a token changes with `field set` | None | The first sketch, and wrong |
| The metadata itself in the token | Exact | Tokens of up to 512 KiB | Not built |
| The topology, with a revision in the token and the differences to past revisions | Exact, or `snapshot_expired` | A comparison of two integers | Chosen |

- A revision is the version of the topology that made it. An override makes that leap, so a lost revision's number is never used again. A counter
  of its own would have given a lost token the next change's holds.
- A token has a revision only once something was told, which waits for version 7. So nodes of 0.6.1 read every token during an upgrade.
- The past is bounded by bytes (128 KiB, about 2,400 changes of a field with a 20-byte name), not by age. An age needs a clock, and would end a
  long export at the second change. The revision before the present one is always kept.
- A gateway reads the cut again if the revision has changed meanwhile, as it does for a placement. Otherwise an answer could have a hold
  and lack a write that was confirmed before it.
- A standby sets the next backup's metadata when a round begins, since a hold of `forever` must be there when the rules are. A round can last
  for days and go through many goals, so it keeps its own copy of the metadata that it still shows.

`restore --match` could take the backup's holds always, never, or where there are none. Always would change live answers. Never would give
series from another cluster no limit. Where there are none would bring back a hold that was unset on purpose. So it takes them where there are none,
and only from another cluster.

Ending a hold of `forever` asks for `--yes` whenever a rule expires points, and counts nothing. A count could be out of date a minute later.
