# Two strings of one code made a scan miss points

State: fixed
Covers: new

**Found by** `TestEveryKindOfQueryAtATokenOutlastsASeal`, in 3 seeds of 300.

**How it showed.** At a token from before a seal, the states of a series of text lacked the one that held into the range. No release had text.

**Cause.** A series that has such twins in the range is planned with no runs, as its replica gives its points other codes. If those were many, they stayed there to be read again. That read was of a shorter span, met no twin, and so left the points in runs that the plan did not name.

**Fix.** Such points always travel with the plan, and no later read looks for twins.

**Cost.** They are billed, at 64 bytes each. So a scan can have about a million of them in all, and not in each home group.

**Test.** `TestAStateHoldsOnBesideStringsOfOneCode`, which failed before.
