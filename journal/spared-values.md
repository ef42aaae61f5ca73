# A value outlasts its point's expiry

**Problem.** A flag that is sent only on change expired while it still held, and [answers about yesterday changed](bugs/retention_ends_a_held_value.md).

**Rule.** A series' last expired point goes on holding while its device has a point that has not expired, or if its field holds `forever`. It is no point.

## Options

Only the last was built. The figures of the others are estimates, for 100,000 series at 1 Hz and windows of 7 days.

| Option | Cost | Why it lost |
|---|---|---|
| Spare only series that look sparse | None for dense series | It is a guess, and wrong between the cut-off and a dense series' first kept point |
| Keep the last point in its slice | A tiny slice for each window that has such a point, for ever, and offloaded objects to rewrite | Slices would never be freed whole. A relaxed rule, a backup and a transfer would each need a point that is stored but hidden |
| Log every series' last expired point with each move of the cut-offs | 10,080 reads of old slices for each series and week, or 1,700 a second, perhaps from an object store | One lost slice or a silent store would stop a group's expiry. Late writes near the cut-off would keep making the entry stale |
| **Hide at once, and log the last value before the purge** | About 4 reads for each series and run, and 100 bytes of the index for each series | |

The chosen design has two times for each series, the cut-off and the purge time. A scan that needs the value between them reads it from the holders, in three small calls.
Only a range that begins near the cut-off, or a series with no kept point before the range, needs that.

## Decisions

- **The value holds from its own time**, and not from the cut-off. Holds then count from the right time, and it still has a meaning after a restore or a relaxed rule, where there is no cut-off.
- **Each series spares its own.** Sparing only the latest of a field's numbers, text and markers would save little, and a purge would have to look at all three.
- **A device's death is found in the entry that moves the cut-offs**, with no read. Where a shelved slice or a hole leaves doubt, the leader looks once for each change to that device, and tells the next entry.
- **Nothing is spared of what expired before the upgrade.** A later point may have been purged while an earlier one is still stored, and that would be a wrong value.

## What I first got wrong

- I meant to log a value only when a run had expired whole. But merges could then drop no expired point of a run that crosses the cut-off, as they used to. A quarter of a run is now enough. I did not measure the disk that this saves.
- Groups move their cut-offs at their own moments. So a taker may refuse points that its giver still keeps, and a standby expires points that its source had not yet. Both would have kept an older value than the right one.
  The taker now spares what it refuses. A backup stores the values as of its own time too, which saves the standby a download of the oldest slices in each round.
- I took a device in doubt for alive. With shelved slices and a rule for each field, 3 of 44 seeds then kept a dead device's values for as long as other devices had slices of its times. The leader then asked only about devices in doubt, and 1 of 60 seeds shelved a slice between its look and the entry.
- A rename leaves points that are due to expire under the old name. Those would have become a new spared value there. So the move also sets the purge time past them.

## What it cannot do

A derived value that itself holds may depend on any number of expired points: `rated` where `mode = 'RUN'` needs the mode at the time of the last `rated`. Only each input's last value is left, so such a result holds no value until its next point.
Its points in the kept time are exact.

**No bounded storage would do.** Let `a` have one expired point, and `b` have n after it. In the kept time, `a` where `b != k` holds a value just if none of those n was k.
Formulas come with the request, so k may be anything. The answers for all k then spell out the set of b's values, which takes about 64 − log₂ n bits for each.
Two histories that leave the same state must get the same answer, so that state grows with n, and retention would free nothing.

| Option | Why it lost |
|---|---|
| Also spare each field's value at the time of each other field's last point | It takes the square of a device's fields, does nothing for `with`, and misses a condition that was false in between. The result would then hold where it should not |
| Also spare the lowest and highest value since then | That settles `b > k`, but not `!=`, text, or a condition on two inputs |
| Take the last values as if they had always held | It is a guess, and gives a value where there was none |

As built, the error in the kept time goes one way. A result holds only if no input has a later expired point than the result's own, and then all that it rests on is known.
So a value may be missing, but none is wrong. Two devices could leave the same state, and have had different answers. That ended when [the definition changed](derived-values.md).

**Expired time is not exact,** and cannot be, as its exact states are its points. A value shows from its own time on, with nothing before it.
If two texts or markers followed a number, only the later one is left to end it, so the number seems to hold between them.

## How it works in 0.7.0

### What each event does to a spared value

| Event | The spared value |
|---|---|
| A delete or a replacement covers its time | Goes. An earlier expired point takes its place only if that is logged or still stored. A replacement's entry brings its own last expired point |
| A rule is relaxed | Stays. The leader logs it first, as the tombstone takes the `x`s, so the change waits for their slices |
| A transfer | Comes by `Bestow`, as do the points that the taker refuses as too old. The latest wins |
