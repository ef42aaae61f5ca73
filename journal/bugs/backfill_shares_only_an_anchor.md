# With one node down, a chart of a backfill fails

State: fixed

**Found by** a tester of [stripes](../stripes.md), on 18 real nodes, before any release.

**How it shows.** A backfill of 84 MB lies between the points of a striped slice, and one node is killed before they merge. A chart of their 64 series then gets `unavailable`, as it "may move only 64 MiB". Release 0.7.0 answers it.

**Cause.** New slices lay with their span, and so shared only the anchor with the striped one. Without that node, the query had to copy all of the backfill's runs.

**Fix.** At first, seals, bulk writes and merges stored long runs in the stripe whose slices they overlapped. That left cases out. All stripes of a span now [share two holders](stripes_part_a_devices_fields.md), and that code is gone.

**Test.** `TestTwoNodesHaveAllOfASpanDuringABackfill`.
