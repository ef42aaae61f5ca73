# Four kinds of sound file were refused

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** A workbook whose wrapped headings come again, with a digit in that of the time. Padded annotated CSV with a `#default` tag. CSV under a title that ends in `name/value/type/text`. Line protocol with a quote in a tag, on a node of 0.5.0.

**Cause.** In turn: any row with a digit for a time passed for data; the padding of an empty tag was compared with the tag of other rows; any sign passed for an export's delimiter; any quote passed for a string field, which that release cannot store.

**Fix.** The time is compared with its heading. A default has no padding to compare. An export's headings must have the file's delimiter. The parser says whether there is a string.

**Tests.** `TestWrappedHeadingsMayComeAgainWithADigitOverTheTime`, `TestAPaddedRowTakesItsDefaultTag`, `TestATitleIsNotTakenForTheHeadingsOfAnExport` and `TestOnlyAFieldIsAString`, seen to fail.

**Cost.** Line protocol with a quote is also parsed by the importer.
