# Totals by the labels that name devices

**Problem.** A merged total adds up one line for each series, which counts a device twice if one of its tags changes. Release 0.6.1 [judged that from the points](series-that-take-turns.md).
It still doubled some totals, refused sound fleets, and did not look at `increase` or held means: 2,638 for 1,439, and 0.51 for 0.96. Lines also crossed what `WHERE` had removed: 19,187 kWh for 9,573.

**Rules.** Every two series of a group must both have some listed label, with different values. A series that was parted from a twin needs a hold.
A line joins two neighbours if both pass, they lie within the hold, and nothing ends the value between them.

The search went, with its second pass and its three wider queries: about 1,050 lines, and 1,000 of tests.

## How the gateway learns a group's labels

| Option | Outcome |
|---|---|
| A hash of the listed labels with each stretch | Not built. A label that one series lacks must not part it from another, which one hash cannot show. Nor can a hash name the labels in an error |
| The labels with the sheets | Not built. A refusal would come only after all points were read, and twins that were not selected would stay unseen |
| List the series first | Chosen. A listing is exact for its range, so no verdict depends on how points lie in slices. Nodes of 0.6.1 answer it too. It costs a round, and a second one for twins. At a snapshot from before a seal, a listing fetched the seal's points to count them: 2 MB in a test that allows 80 kB. It now counts by the runs' holes and masks |

Formulas and held values are checked after their scan, as only that tells which series gave anything.
Series are compared by the set of labels that they have, with one hash join for each two sets, so no step compares every two series. My first search for twins still did, where a group had 40,000 sensors of one site. Each set of twins is now looked at once.

On three local nodes of a busy host, with ten points at random times from each of 40,000 turbines, in three runs each:

| Integral | 0.6.1 | Now |
|---|---|---|
| Of the fleet | Refused after 770 to 900 ms | 730 to 790 ms |
| Of the fleet, by hours | Refused after 3.4 to 4.8 s | 680 to 950 ms |
| Of one turbine | 1 to 2 ms | 2 to 3 ms |

## What the rule leaves open

| Question | Answer | Why |
|---|---|---|
| Is `power` of another measurement or database a twin? | No | `FROM` is no condition, and a table of ten-minute means would refuse every total of the raw one |
| Is a fleet with `WHERE mode = 'auto'` refused, though its series differ in `turbine`? | Yes | Each line crosses its twin's time, just as one turbine's does |
| Does a hold limit `increase`? | No | It would drop what a meter counted during an outage |
| Does an aggregate without `by` part twins? | No | It shows each series under its full name, and merges nothing. I first refused a selector that left a twin out. But the Go client divides a large request by selectors, and a formula for some sensors of a site was refused too |
| Is the sum of `non_negative_difference` checked? | No | Its subquery's groups say what one line is, which makes it the way to total a counter whose tag changes |

## Cutting lines

A cut is a point whose value is NaN, as an end mark is in a scan. A stretch reports one that lies before its first point or after its last, so the gateway joins no stretches across it.

| Option | Outcome |
|---|---|
| Run every integral as a scan, which has end marks already | Not built. A scan's plan takes over 900 bytes for each series and more for each slice, so 40,000 turbines would not fit the budget for long |
| Use a scan's held spans to say which points are joined | Not built. A condition on a field at the same time holds for one nanosecond, so it would cut every line |
| Read a field's text and stale markers beside it, as a condition's fields are | Chosen |
| Refuse an integral of a subquery that has a condition | Not built. `volts * amps` needs a subquery. The store is asked for the cuts instead, which reads nothing if there is no condition and no text |

The value at a window's edge stays a float64, and is now [defined](../docs/reference/totals.md#windows-and-rounding). [Two floats](bugs/integral_rounds_at_window_edges.md) would not be exact either.

## Beside release 0.6.1

An old node gives an integral's empty windows to the next one, but cuts a mean's lines at every edge, and the sheets of both are alike. So until the version rises a gateway asks for a mean, and gets the right integral.
It refuses a condition or a hold, which an old node would ignore. An old gateway needs counts of steps that nobody makes any more, so it cannot merge the lines of upgraded nodes.

## What the check costs

A merged `time_weighted_mean` by site over 20,000 series took 386 ms, against 130 in 0.6.1 (six nodes on four busy cores, one run of 18 requests each). Most of that was the gateway building a key for each series' twins, of which it had none.
Hashes now rule out twins and shared devices in one pass, and the second listing is left out where the selectors ask only about what twins share. That gave 182 ms with the same answers. The two were not timed apart. The first listing remains.
