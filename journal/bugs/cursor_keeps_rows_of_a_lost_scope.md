# An SQL cursor gives out rows of a scope that its user has lost

State: open

**Found by** the author of [the fix to results across a change of scope](narrowed_scope_cuts_result_silently.md), a model.

**How it shows.** A user of single sign-on loses one of several user groups. An open cursor still gives the rows that the SQL server had already read for it. It reads no more of them from the cluster.

**Cause.** Each `FETCH` asks only whether the token may read anything. That is enough for a named token, whose scope never changes.

**Why it is open.** It was found in the last hour before the release. Each `FETCH` could ask at its snapshot, but would then fail wherever that has expired, though all its rows are at hand. The cluster should tell a member's scope instead.

**Test.** `TestACursorGivesNoRowOfAScopeThatItsUserHasLost`, which is expected to fail.
