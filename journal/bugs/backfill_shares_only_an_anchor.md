# With one node down, a chart of a backfill fails

State: fixed

**Found by** a tester of [stripes](../stripes.md), on 18 real nodes, before any release.

**How it shows.** A backfill of 84 MB lies between the points of a striped slice, and one node is killed before they merge. A chart of their 64 series then gets `unavailable`, as it "may move only 64 MiB". Release 0.7.0 answers it.

**Cause.** New slices lay with their span, and so shared only the anchor with the striped one. Without that node, the query had to copy all of the backfill's runs.

**Fix.** Seals, bulk writes and merges store long runs in the stripe whose slices they overlap, and such slices stay there.
That alone failed when the first layer went to its stripe later, and left the others behind. So dense runs that overlap nothing now begin in their stripe.

**A lead that is left.** Two layers that both lie with their span are parted if only one goes to its stripe, as at the rise to version 8. Many short late runs stay with the span too. One request must need over 64 MiB of those while the anchor is down. We have not reproduced that, and no test shows it.

**Tests.** `TestABackfillLiesWithTheStripesThatItOverlaps`. The second part was checked only on real nodes, where 5 charts of 8 had failed, and then none.
