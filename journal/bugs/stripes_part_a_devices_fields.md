# Stripes part a formula's inputs

State: fixed

Covers: third_copy_borrows_a_slower_field

**Found by** the tester of the core, a model, on 18 real nodes, before any release.

**How it shows.** A healthy cluster is placed by farm. 64 turbines have a week of wind and power at 1 Hz. Their power curve and the chart of `power - wind` get 422, and a mean with `where` gets 503 for good. Release 0.7.0 answers all, and copies nothing.

**Cause.** A [stripe](../stripes.md) is blocks of series IDs, whatever their devices, and two stripes shared no holder. A formula then had to copy one input whole. The design had thought only of charts, whose series are sampled one by one.

**Fix.** One rule: two nodes have all of a span. Only the third copy of a slice lies by its stripe.
That also covers runs that overlap, so the code that [steered a backfill](backfill_shares_only_an_anchor.md) into stripes is gone.
The tester then found that the third copy of a fast field still took tasks, and copied a slow field for them: 125 MiB. A node that lacks an input now gets none while two nodes have all, as `TestANodeBorrowsASlowInputOnlyIfOneAloneHasAll` checks.

| Not built | Why |
|---|---|
| Stripes by device | A turbine less its mast would still copy. And a field that comes later has a distant ID, so slices would need another order |
| One anchor for all stripes | With it down, the formula is refused |
| No stripes | A farm's burst then fails dashboards at the large target |

**Cost.** Two spans lie on ten nodes, where they lay on 18, and on six in 0.7.0. A formula over several stripes has two nodes to choose from, where 0.7.0 had three. This design has not run at full size.

| In the simulation of 18 nodes | In the cell | One anchor | Two anchors |
|---|---|---|---|
| Boards a second of one farm, with none refused | About 55 | Nearly 150 | 90 |
| Busiest node over the mean | 3.3 | 1.2 | 2.2 to 2.4 |
| Copies that move at the rise to version 8 | None | Two thirds | Two ninths |

**Tests.** `TestTwoNodesHaveAllOfASpanDuringABackfill`, and `checkStripes` for each layout, with lost nodes and exceptions. `TestABurstOnOneFarmsHistoryIsSharedByThreeCells` now requires 85 boards a second, and keeps its 110 as an [expected failure](farm_burst_queues_in_its_cell.md).
Two more bounds of the first design are [no longer met](anchors_spread_less_evenly.md).
