# Below eight nodes, one short disk leaves new slices with two copies

State: open

**Found by** a model that read the tests of [stand_in_of_six_holds_whole_series](stand_in_of_six_holds_whole_series.md).

**How it shows.** One holder of six nodes is short of space. New slices of its windows have two copies until it has space, though three other nodes have room. `status` shows that. Release 0.6.0 did the same.

**Cause.** Five nodes cannot have three copies each of two windows in a row unless one has both, and with them the whole of a series.

**Tried.** Such a stand-in was made, and broke the promise that no node stores a whole series. No placement keeps both.

**Tests.** `TestARepairGoesRoundAShortHolderOfSixNodes` is expected to fail. `TestTheThirdCopyOfSixNodesWaitsForItsShortHolder` checks that a second copy is made if one of the two is lost.
