# Each series records where it has lost points

**Problem.** Rules guessed which windows were final from the cut-off and the spared value. So they erased the only record of expired days, and froze windows that had lost nothing.
Each operation also carried the spared value by hand, and four of them let an older one hold. Both need the same fact: where points are gone that nobody deleted.

## What to store

| Option | Why it lost |
|---|---|
| One time for each series, before which all is final | An older archive that is loaded later gets no statistics |
| The time of the last spared value, kept after that has gone | The same, and it was kept only while a rule read the series |
| The span between the old cut-off and the new, in the entry that moves them | It needs no read. But the window at the cut-off is final before it has lost a point |
| Every gap between lost points | It grows with the history, and takes a read of every expired point |
| **Spans that begin and end at lost points, at most 8 before the cut-off** | Chosen |

No entry can read a slice, so the record follows the purge time, as the spared value does. Between that and the cut-off, a read asks the holders.
A delete could take those points first, so its leader reads them into the record. We did not log their value too: an earlier point that is still stored can then take the place of a deleted one.

A gap inside a run of over 1,024 points is not seen. No point is left there, so that matters only if the gap is filled after retention has been relaxed. It then gets no statistics.

## A series that leaves the index

| Option | Why it lost |
|---|---|
| Keep it in the index | Retention would free no names, at 360 bytes a series and more for its device |
| One floor for the group | After the first retired device, no new one's history would get statistics |
| **Keep the record by name, and fold the oldest into a floor past a bound** | Chosen. It takes about 200 bytes a name, for at most as many names as the index has series, or 16,384 |

## Ending an older value

A delete may take a field's last text, after which the number from before the first text holds again. So the record also has the spans that no delete has named.

| Option | Why it lost |
|---|---|
| Drop a spared value once another kind has ended it | A delete of all the text should bring it back. It does nothing for an older value that a restore brings |
| Compare each value with the record in every query | It adds a concept to scans, and cannot end a point that is stored |
| **Spare a stale marker at the last lost point** | Chosen. Queries, backups and standbys know markers already. It costs a series only where an older value exists |

Such a marker has the value 1, and one that was written has 0. It is worked out again after each entry that bears on it.
If a delete begins inside a span, the last point before it is unknown, and the marker lies just before the delete. It may then end a value that would hold. That errs towards no value.

## Files behind the purge time

Making such an entry stale would never end while a cut-off moves each second through a slow load. Holding the purge back for open jobs would let one slow sender keep the disks full.
So the purge time goes back, behind a tombstone, as it does when a rule is relaxed.

## What we first got wrong

The model found the first three, and testers the rest.

- Runs have no known ends once they are shelved or have holes, so a dead device's spans reached to the cut-off. Its values now go only after the leader has read them.
- A shelved slice seemed to have points of a device that a split had taken, which then had a record in two groups. A record by name also showed in snapshots from before it came.
- The marker ignored a kind of the field that had left the index.
- A group that began its record just after a move gave one to the series that had left, and its backups failed.
- The marker ended the very points that it stood for, once those were loaded again. We then took a span for undone if the series had any point in it again, which let a single point hold across it all.
- A group that release 0.7.0 had restored had no expiry of its own, so rules erased 271 of 271 final means at the upgrade.
- We then counted all time before a former cut-off as lost. One lifted rule for another measurement kept 71 of 100 days from getting statistics, and those points later expired.
  That guess now only keeps results from being erased. Its cost is that statistics of that time outlast a delete of their points.

## What it cannot do

A span has only its ends, so it cannot tell [which of its points are back](bugs/rename_to_longer_retention_keeps_ended_value.md).

## Going back

Until the `KeepLosses`, entries do what they did. We recorded 16,284 entries of four simulated clusters at version 7, with retention, deletes, replacements, restores, splits and moves.
Release 0.7.0 read the state from before each, and made the same bytes of the entry.

## Cost

For 100,000 series of 1,000 devices with one span each, on four busy cores:

| | Without the record | With it |
|---|---|---|
| Memory of a series that has lost points | 116 bytes | 248 bytes, of which 224 are counted |
| Its share of a checkpoint | 35 bytes | 44 bytes |
| Applying its `Spare` | 2.1 µs | 5.2 µs |
| Encoding the whole state | 115 ms | 282 ms |

Beginning the record takes 160 ms once. Each `Spare` costs one or two more calls to the holders for each slice, as does a delete that reaches past the cut-off. A write that is not too old does one more comparison for each column.
