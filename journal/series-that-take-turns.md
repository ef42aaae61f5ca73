# Series that take turns

This is the design of release 0.6.1, whose code and tests are at that release's commit. [Labels](totals-by-labels.md) have replaced it.

**Problem.** A group's integral is the sum of its series' integrals, because InfluxDB's one zigzag through all of a farm's turbines is useless. But a turbine whose tag `mode` changes every two hours is two series, and each one's line crosses the other's hours:
36,787 kWh for 19,200. Nothing states which tags name a device. The verdict must also be the same however the points are divided into slices.

## The rule

Points can show that two series are separate devices, by reporting side by side. They cannot show that two series are one device, since a duty pump and its standby have the same points.
So series are never joined. A group is added up if each least set of tags in which two of its series differ is shown to name devices, and is otherwise refused.

| Option | Outcome |
|---|---|
| Join the series that fill each other's pauses, and add up those that show nothing, as 0.6.0 did | Both are guesses. See the table below |
| Ask for points at the very same times | Refuses every farm whose turbines have clocks of their own. Not built |
| Judge each pair by its times alone | Among 20,000 pairs, one turbine nearly always works only while another is down: 196 days of 200 were refused at 90% availability |
| Both series must have a steady pace | Built. It refused 4.6% of the ranges with late points, against 2.1% |
| Any interleaving counts | Devices that report at random have the same points as one that is relayed by several gateways. Not built |

Steps are counted by their length, as such counts add up exactly and price the second pass. That pass cuts each series at its pauses, and a steady fleet needs none.
The time in pauses that are too many to cut is [taken off the evidence](bugs/night_mode_doubles_farm_total.md), and a series with many quick steps is [cut at its slow ones](bugs/two_point_turns_count_twice.md).
A node of 0.5.0 counts no steps and makes no cuts. The gateway sees that from the sums, so it asks the cluster's version nothing.

## Random fleets

`go test ./internal/sampling/fold -run 'RightOrRefused|ErasedSpans' -v -fleet-days 1000`, in days of 1,000. A total is wrong if it is off by a nanosecond, so a missing line from one mode to the next counts.
The last two columns were measured without those two safeguards, and without the refusal of a few points that are evenly spaced only when taken together, which ends the one wrong day.
From "two modes" on, but for the last row, each device has a tag that changes.

| Fleet | Devices | 0.6.0 refused | 0.6.0 wrong | Refused | Wrong |
|---|---|---|---|---|---|
| 97% up | 2 | 0 | 0 | 0 | 0 |
| 97% up | 200 | 0 | 0 | 0 | 0 |
| 70% up | 2 | 16 | 0 | 60 | 0 |
| 70% up | 60 | 0 | 0 | 0 | 0 |
| 50% up | 2 | 63 | 0 | 25 | 0 |
| 50% up | 5 | 0 | 0 | 0 | 0 |
| Outages and late starts | 2 | 1 | 0 | 17 | 0 |
| Outages and late starts | 5 | 0 | 0 | 0 | 0 |
| Outages and late starts | 50 | 0 | 0 | 0 | 0 |
| Uneven steps | 2 | 0 | 0 | 0 | 0 |
| Uneven steps | 20 | 0 | 0 | 0 | 0 |
| An hour, a tenth lost | 2 | 0 | 0 | 208 | 0 |
| An hour, a tenth lost | 30 | 0 | 0 | 0 | 0 |
| A day, a fifth lost | 2 | 0 | 0 | 2 | 0 |
| A day, a fifth lost | 30 | 0 | 0 | 0 | 0 |
| A day, 40% lost | 2 | 0 | 0 | 985 | 0 |
| A day, 40% lost | 30 | 0 | 0 | 0 | 0 |
| On change, on one clock | 2 | 0 | 0 | 1000 | 0 |
| On change, on one clock | 30 | 0 | 0 | 0 | 0 |
| Different paces | 2 | 0 | 0 | 0 | 0 |
| Different paces | 30 | 0 | 0 | 0 | 0 |
| On change, and each quarter | 2 | 0 | 0 | 884 | 0 |
| On change, and each quarter | 30 | 0 | 0 | 0 | 0 |
| Three points on waking | 30 | 0 | 0 | 1000 | 0 |
| At random | 2 | 0 | 0 | 994 | 0 |
| At random | 30 | 0 | 0 | 1000 | 0 |
| Only in use | 2 | 502 | 3 | 553 | 0 |
| Only in use | 30 | 2 | 0 | 0 | 0 |
| Two modes | 1 | 0 | 0 | 1000 | 0 |
| Two modes | 20 | 0 | 1 | 1000 | 0 |
| A rare change of mode | 50 | 0 | 770 | 778 | 0 |
| Five points in a mode | 1 | 0 | 0 | 1000 | 0 |
| Modes, uneven steps | 1 | 1000 | 0 | 1000 | 0 |
| Modes, random steps | 1 | 0 | 1000 | 1000 | 0 |
| Modes at once | 20 | 0 | 0 | 1000 | 0 |
| Modes and outages | 1 | 23 | 124 | 995 | 0 |
| Modes and outages | 300 | 992 | 8 | 1000 | 0 |
| Modes, only in use | 1 | 563 | 405 | 969 | 0 |
| Modes, only in use | 5 | 996 | 4 | 1000 | 0 |
| Restarts | 1 | 850 | 145 | 995 | 0 |
| Restarts | 5 | 999 | 1 | 1000 | 0 |
| Modes for single points | 1 | 0 | 0 | 1000 | 0 |
| Modes for single points | 5 | 0 | 0 | 1000 | 0 |
| Two gateways | 1 | 0 | 24 | 1000 | 0 |
| Two gateways | 20 | 0 | 0 | 1000 | 0 |
| Three gateways | 1 | 0 | 1000 | 1000 | 0 |
| Thirty gateways | 1 | 431 | 569 | 1000 | 0 |
| Three gateways, 24 points | 1 | 62 | 609 | 999 | 1 |
| Both modes at a change | 1 | 87 | 0 | 1000 | 0 |
| Both modes at a change | 5 | 379 | 0 | 1000 | 0 |
| A change is sent at once | 1 | 439 | 0 | 1000 | 0 |
| A change is sent at once | 5 | 928 | 0 | 1000 | 0 |
| Slow while idle | 1 | 471 | 0 | 1000 | 0 |
| Slow while idle | 5 | 953 | 0 | 1000 | 0 |
| Erased spans and late points (of 100,000) | 4 | 7 | 0 | 2053 | 0 |

With [longer ranges](bugs/separate_devices_get_no_total.md), the last row has 43 refusals. [Even rotation](bugs/rotating_tag_counts_twice.md) was wrong on no day of 1,000, but on 5 if the device also had outages. Looking for it has 4 days of "uneven steps" refused.
So with `-fleet-days 1000` the test fails those two rows, "a day, a fifth lost" and "[closing points](bugs/closing_points_count_twice.md)".

## What no rule can tell

- A tag that rotates at uneven steps gives each series a steady pace, just as a farm has. So may a few uneven points by chance.
- A device that sends events under one tag beside a steady series under another is in two series at once.
