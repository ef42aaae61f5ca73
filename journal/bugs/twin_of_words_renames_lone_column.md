# Words in place of a twin's numbers rename another column

State: fixed

**Found by** the model that fixed [twin_heading_renames_every_column](twin_heading_renames_every_column.md).

**How it showed.** Under `T1,T2,Mast` and `power,power,wind`, the last column is `Mast wind`. If every `power` has only words such as `fault` in the first 500 rows, it is `wind`, with exit 0.

**Cause.** That file has the shape of one with two columns of remarks under one heading, whose other columns keep their headings.

**Fix.** [Names follow from the headings](worded_state_renames_neighbours.md), and this file is refused with a draft that has `Mast wind`.

**Tests.** `TestWordsInPlaceOfATwinsNumbersRenameNoColumn`, seen to fail.

**Cost.** Two columns of words under one heading, which the next row tells apart, may need `--heading-line`.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
