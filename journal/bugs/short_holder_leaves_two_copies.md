# Below eight nodes, one short disk leaves new slices with two copies

State: open

**Found by** a model that read the tests of [stand_in_of_six_holds_whole_series](stand_in_of_six_holds_whole_series.md).

**How it shows.** One holder of six nodes is short of space. New slices of the first and last windows of its spans, and merged spans, have two copies until it has space, though three other nodes have room. `status` shows that. Release 0.6.0 did the same.

**Cause.** Any other node holds the spans before and after. With an outer window of this one, it would have five in a row, and so the whole of a series.

**Mended in part.** Repair gives the slices of a span's two inner windows to such a node, which then still lacks one of any five. That is half of all weeks.

**Tried.** A stand-in for every window broke the promise that no node stores a whole series.
It could take an outer window too if it gave up an inner one of the span beside that. But that span may be one merged file, and placement would have to remember each shortage. With three zones of two nodes, one node would have all of its zone's copies anyway.

**Tests.** `TestARepairGoesRoundAShortHolderOfSixNodes` is expected to fail. `TestAnInnerWindowOfSixNodesGoesRoundItsShortHolder` passes. `TestTheThirdCopyOfSixNodesWaitsForItsShortHolder` checks that a second copy is made if one of the two is lost.
