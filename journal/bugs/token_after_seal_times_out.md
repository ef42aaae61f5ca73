# Last values of many short series timed out at a token from before a seal

State: fixed
Covers: new (caused by the fix of token_after_seal_moves_raw_points)

**Found by** The tester of the fixes to budgets..

**How it showed.** 240,000 series of 44 points each got 503 after 5 s. Release 0.4.0 answered in 2 s.

**Cause.** A run was searched for the snapshot's edge if it had 16 points, though one round of the search costs more than that.

**Fix.** It is searched only if it has 512 points for each edge, and fetched otherwise.

**Tests.** `TestAShortRunIsFetchedRatherThanSearched` failed without the fix. The model test still keeps short runs, to cover the holes.

**Cost.** Runs of under 512 points that have later points too are moved between nodes, as in 0.4.0.
