# The trail did not say what an exported formula had read

State: fixed
Covers: new

**Found by** the tester of reads, on a real cluster.

**How it showed.** The export of a formula that binds another device's series by `with` was recorded under its `devices` alone.

**Cause.** The record used the names that an error gives for unreachable data.

**Fix.** It also lists each formula's inputs. The deletion of a board is now recorded beforehand too, like all other events.

**Test.** `TestTokensBoardsAndTheTrailOutlastANodeAndAreInBackups`.
