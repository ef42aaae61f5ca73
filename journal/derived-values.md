# A derived value depends only on the values that hold

## The problem

In 0.7.0 a formula's value began only at a point of `expr`, and went on until `where` failed or an input ended. Testers found six wrong answers with that one cause:
15,000 kWh for 4,000, an increase of 809,350 for 9,000, an availability of 0.28 for 0.95, a hot gearbox with no alert, an episode that never ended, and states that went with expiry.
The last had been proved unfixable in [spared-values](spared-values.md). The proof was sound, and the definition was at fault: it made today's value depend on a history that expiry removes.

## The rule

A derived value holds at just those times at which the values that hold then give a finite result and a true `where`. `derive.Stream` has a row wherever any input changes, and held values, lines and rises are all read off those rows.

- A hold that runs out becomes an end mark, like a field's text. The old stream kept the earliest end of all inputs beside each row, which cannot work once `OR` goes on without one of them.
- Each span begins with a row just before its start, made from the carries. We first meant to cut at the start of any span in which no value holds. A subquery's integral takes cuts by windows, so its answer would then have depended on where files end.
- Which inputs a formula cannot do without is worked out from its operators (`Formula.Needs`). Making all optional would have planned every device that has any of the fields.
- Some input of `expr` must hold a value. Otherwise `a > 0 OR true` would hold on devices that no plan finds.
- The condition of an `increase` reads the counter through a second input, which has no hold and no enders. That costs a second read only where the condition names both the counter and another series.

## The upgrade

| Option | Why it lost |
|---|---|
| Send such work only to upgraded nodes | A node of 0.7.0 that is asked still answers by its own rule, so two gateways would disagree. Some files have no upgraded holder |
| Refuse these formulas until the version rises | Alerts would stop for as long as an upgrade is held |
| Go by the node's present version | A token's answer would change as the version rises |

So the snapshot's version decides. A token has it from version 8 on, which no node of 0.7.0 ever sees. A token without it means the old rule, which stays in `derive/chain.go` until `OldestVersion` is 8.

Three real nodes were rolled from 0.7.0 under a hold, and six such requests asked of each node at each step. All gave 0.7.0's bodies, as did a token from before the rise after it. Fresh answers then agreed on all nodes.

## The cost

`BenchmarkScan`, in ns for each input point, three runs each in turn, on four cores of a machine with a load of 65:

| | Before | After |
|---|---|---|
| `lttb` | 5.6, 5.4, 5.0 | 5.3, 5.2, 5.7 |
| `m4` | 4.3, 4.0, 4.2 | 3.9, 4.1, 3.9 |
| `where` | 6.2, 5.4, 5.8 | 5.2, 4.8, 5.8 |
| `two-clocks` | 8.4, 7.4, 8.8 | 7.7, 8.3, 9.3 |
| `bins` | 8.7, 8.9, 10.2 | 8.8, 8.2, 9.1 |
| `episodes` | 4.3, 5.4, 5.1 | 4.9, 4.5, 4.9 |
| `availability` | 5.8, 4.6, 6.1 | 6.4, 6.1, 5.9 |
| `held-mean` | 10.3, 12.5, 10.2 | 11.4, 11.0, 10.2 |

Only `availability` is slower, by about a tenth. With one loop for all held values the last three were 30% slower, so blocks in which the request's hold does not run out have a plainer one.

These were not timed. A line or a conditional increase of a formula now has a row for each point of its condition too, and asks for carries even with one input, which is one more round. Held values no longer search backwards, which saves rounds.
`states` of a formula with several inputs reserves up to twice as many spans as they have points, within the same 32 MiB. A token is up to 3 bytes longer.
