# Series that take turns

**Problem.** A group's integral is the sum of its series' integrals, because InfluxDB's one zigzag through all of a farm's turbines is useless. But a turbine whose tag `mode` changes every two hours is two series, and each one's line crosses the other's hours:
36,787 kWh for 19,200. The group's `time_weighted_mean` weighed both modes alike for the same reason. Nothing states which tags name a device, so the points must show it. The verdict must also be the same however the points are divided into slices.

## Finding pauses

| Option | Outcome |
|---|---|
| Each stretch lists the steps that are long beside their neighbours | One pass, but a series that reports at random lists about one step in 15, at no bounded price |
| Each lists its longest few | Bounded, but the lists of two series need not meet, so a turn may be missed |
| Count steps by length, and look again only at series that are idle enough | Chosen. Counts add up exactly, and they price the second pass |

The first two were only worked out on paper. `BenchmarkIntegral` folds a million points of one group on one core of a busy machine:

| Series | Before | Now |
|---|---|---|
| 100, evenly spaced | 5.8 ms | 6.2 ms |
| 100, with jitter | 57 ms | 62 ms |
| 100, idle for 60% of the time, so two passes | 6.6 ms | 20 ms |
| 40,000 of 25 points | 127 ms | 197 ms |
| The same, idle for 60% | 133 ms | 806 ms |

## Telling turns from chance

The first design looked only at times. It joined a group if all of it was one line, and refused it if any two series took turns. It passed every case that we had drawn by hand. Then we drew 200 days of each of some fleets at random, as `TestTheIntegralOfAFleetIsThatOfItsDevices` now does:

| Days of 200 that are right; the others are refused | Times alone | With families |
|---|---|---|
| 200 turbines with no changing tag, 97% available | 175 | 200 |
| The same, 90% | 4 | 200 |
| The same, 70% | 0 | 200 |
| Five turbines, 50% | 156 | 200 |
| One turbine, two modes of two hours | 168, and 10 wrong | 200 |
| The same, with five points in a mode | 0, and 200 wrong | 200 |
| 20 turbines with three modes | 0 | 200 |

Our wrong guess was that chance is rare. Among 20,000 pairs, one turbine nearly always works only while another is down. What mended it:

- **Families.** A pair's differing tags give the series that must *all* take turns if that tag changes. For `turbine` they plainly do not. This also gives a farm its sum in place of an error. Labels travel only in the second pass.
  By itself it left 54 of 200 days refused at 70%, and 196 for the farm with modes.
- **Stricter evidence** ended those. A burst fills a pause only if both its ends meet the pause's. A larger family needs more such bursts, and a series whose own family explains its pauses does not count against another.
- **One missing point is a pause**, in a regular series. At three steps, a mode that lasted one point lay inside the other's burst. A series that only has such points has no pace, and borrows one.
- **A large fleet is divided first**, by the tag that has the most values at work at once, if those are over 64. Trying pairs took 2 s for a day of 40,000 turbines at 97%, and was given up at 90%. Now either takes about 1 s on one core, half of it for the first pass.

## Fleets that it was not tuned to

A tester, a model, drew some thirty other habits of reporting. `fleet_totals_test.go` keeps those that failed. Days of 40 before, and of 100 after:

| Fleet | Counting bursts | Weighing them by time |
|---|---|---|
| One device that reports each 30 minutes while idle, and each minute otherwise | 28% up to twice too high | None wrong |
| One that also reports at the moment of a change | 20% up to twice too high | None wrong |
| 30 devices that lose a tenth of their points, over an hour | 90% refused | None refused |
| 30 with four different paces | 45% refused | None refused |
| 30 that report on change, and each quarter of an hour | 88% refused | None refused |
| 30 that wake each quarter of an hour for three points | All refused | None refused |

Both faults had one cause: a burst counted as one, whatever its length. A few short turns that hid between the other's points cleared a pair, and a lone point in a lost one's place condemned it. Now:

- Two series are apart if little of their *time* at work is shared, including the bursts at their ends.
- A family that overlaps is refused if its series mostly hand over with no pause, if they fill half of each other's pauses, or if each works in the other's pauses and those are uneven. Equal pauses are a series' pace.
- A snug burst is evidence by its length, and only if it goes on at the other's pace. Any other pause counts only in a series with three short steps.
  Of 20,000 short ranges of four devices with deleted spans and late points, that left 26 refused and 2 joined by chance, where counting bursts gave 64 and 1. Six steps gave 16 and 1, but missed a turn in a farm.

Requiring only that pauses be filled also cleared two devices that work at odd times with long silences, which a changing tag explains as well. Those stay refused.
Weighing by time without the count of strays refused 37 of 40 days of devices that lose 40% of their points, so families that work side by side need both.

## A tag that changes at nearly every point

With three gateways drawn at random, every day was three times too high, since a series' usual step was then a pause. A series whose shortest steps are common, with none between one and two of them, now takes those for its pace.

| Design | Relayed, days wrong of 171 | Devices that lose 70% of their points or report on change |
|---|---|---|
| The median step | 142 | None refused |
| The beat, with the same verdicts | 0 | Up to 8 days of 10 refused, and a large fleet over its budget |
| The beat, only for a family that seldom has two points on one. Past 200,000 skips only each series' start is cut, which can only refuse | 0 | None of 200 refused |

Asking the family before comparing a pair took a test of 100 relayed devices from 16 s to under 3. The price is a second pass for fleets that report on change at a fixed scan.

## Devices with late points

The independent check still got the error about once a run. `fleet_totals_test.go` draws such histories: a few devices on one clock, with erased spans and points between the ticks. Of 100,000 ranges of two to four devices:

| Each row has the earlier ones too | Refused | Joined wrongly | Either, of four devices |
|---|---|---|---|
| Before | 449 | 14 | 221 |
| Tried and dropped: only a series with few pauses lends its pace, and a hand-over is not an overlap. It made 19 of 40 relayed days wrong | 51 | 0 | 5 |
| Work at the same time counts against turns everywhere | 36 | 1 | 0 |
| A series of three points or fewer shows no pace, and proves nothing | 36 | 0 | 0 |

We had guessed that outages were the cause. In 95% of the cases a device had points between the ticks, so its pace was a fifth of a tick, another borrowed that, and every overlap of their bursts then counted as a prompt hand-over.
The rule is that one device is in one series at a time. It was applied to pairs and to beats, and now also holds for hand-overs, for borrowed paces, and for each series against its whole family.

We looked for one test to replace all the others, on paper. Counting changes of series in the merged order misses a relayed device, and a more even merged clock misses one with two paces.
Acting only on hand-overs is simplest and clears the chargers below, but then a device that changes its tag while off is counted twice, with no error.

## What remains

- Two devices that are each down for 30% of the time were refused on 1 day of 200, and one that reports irregularly and changes modes on 12.
- A farm with outages and two changing tags was refused on 13. On 14 its sum was over 1% low, as no line is drawn across an outage in which the tag changed for good. Such series do not take turns. No day counted time twice, or lacked any that a series spans.
- A farm whose changes are untidy, such as with a point of both modes at one time, is mostly refused, since one overlap in one device is enough.
- A tag that changes in strict rotation, or at each waking, has the same times as several devices, and is added up as those.
- Devices that report only while in use, such as two chargers, were refused on many days. They now add up, and so does one device that is seldom on and changes its tag while off. Two that have a dozen points each, at random, were joined on one day of 100, until [few points came to need more proof](bugs/turns_refused_by_chance.md).
- In a large fleet, a changing tag that has more values at work than any tag that names devices is taken for one of those.
- A group with more than about 450,000 pauses among its suspects is over budget, where it used to be answered.
- Nodes of 0.5.0 count no steps, so the old sum stays until the cluster's version rises.
