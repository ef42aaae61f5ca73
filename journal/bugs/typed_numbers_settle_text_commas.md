# Import took a decimal mark from numbers that have none

State: fixed
Covers: typed_numbers_settle_text_commas, decimal_comma_refuses_true_numbers, thousands_dot_in_comma_csv

**Found by** the tester of import and export, a model.

**How it showed.** The text 49,987 in a workbook became 49987, `--decimal comma` refused true numbers, and 1.250 became 1.25 beside decimal commas.

**Cause.** A workbook's and Parquet's numbers were spelled with a dot and then counted as text. A comma as the delimiter outranked the proof in other columns.

**Fix.** True numbers are spelled without a mark, as `2295e-1`. The delimiter counts only if no cell has a decimal comma. `--decimal` leaves alone a column whose numbers all prove the other mark.

**Test.** `TestOnlyTextProvesADecimalMark`. `TestCellsOfValuesKeepTheirNumbers` had demanded a refusal of a true 1.234 beside the text 1,5, which was this bug; it now demands both values.

**Cost.** Text like `1.234` in a workbook or Parquet file, with no other proof, needs `--decimal`.
