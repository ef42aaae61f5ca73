# Words in place of a twin's numbers rename another column

State: open

**Found by** the model that fixed [twin_heading_renames_every_column](twin_heading_renames_every_column.md).

**How it showed.** Under `T1,T2,Mast` and `power,power,wind`, the last column is `Mast wind`. If every `power` has only words such as `fault` in the first 500 rows, it is `wind`, with exit 0.

**Cause.** That file has the shape of one with two columns of remarks under one heading, whose other columns keep their headings.

**Fix.** None. One rule for both would rename or refuse files of one kind that 0.6.0 loads rightly. A mapping fixes the names.

**Tests.** `TestWordsInPlaceOfATwinsNumbersRenameNoColumn` is expected to fail.
