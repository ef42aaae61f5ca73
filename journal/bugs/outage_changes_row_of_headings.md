# An outage changes which row passes for the headings

State: fixed

**Found by** the model that fixed [worded_state_renames_neighbours](worded_state_renames_neighbours.md), in a trial of random layouts.

**How it showed.** Under `,T1,,T2` and `time,p,,`, the first column of numbers is `T1`. If the one that has no heading in either row is empty, it is `p`. Exit 0, as in 0.6.0.

**Cause.** A row must head half of the columns, and one without a heading there is a column only if it has numbers. If no row heads the time, a sparse row of units can win in the same way.

**Fix.** [Names](../import-asks.md#names) follow from the rows above the data alone.

**Tests.** `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone`.
