# Two spare columns got a sound file refused

State: fixed

**Found by** a model that tested import. No release had it.

**How it showed.** A file with two rows of headings and two empty columns headed `Spare` was refused.

**Cause.** Every empty column counted as a sensor that is out.

**Fix.** [Names follow from the headings](worded_state_renames_neighbours.md), in which a spare column, like one of notes, does not decide whether rows are joined.

**Tests.** `TestSpareColumnsAreNoOutage`, seen to fail.

**Cost.** The same file is refused if its spare columns have numbers that would change a name.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
