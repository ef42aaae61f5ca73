# A tag of numbers took its neighbour's caption

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** `--tag-column turbine` was refused, as the column had become `Gear turbine`.

**Cause.** Captions that cover under half of the columns were joined too, and the last ran on.

**Fix.** That is [undone](twins_take_words_of_a_title.md).

**Tests.** `TestATagOfNumbersTakesNoCaptionOfItsNeighbours`, seen to fail.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
