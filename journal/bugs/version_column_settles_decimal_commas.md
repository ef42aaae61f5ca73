# A version number made `49,987` into 49987

State: fixed
Covers: version_column_settles_decimal_commas

**Found by** the model that tested clients and connectors in the second session.

**How it showed.** `Zeit;Firmware;Frequenz` with `2.1;49,950` was stored a thousand times too large, with exit 0.

**Cause.** Any cell with a decimal point, in any column, settled the mark for all columns. Versions have a point in every locale.

**Fix.** Only a column of varied readings speaks for the others: eight different values, or in a short file more than half of its cells. Any cell can still raise a doubt. This holds for both marks.

**Tests.** `TestOnlyReadingsProveAnotherColumnsDecimalMark` failed without the fix, in all four combinations.

**Cost.** A file whose only proof is a column of few values needs `--decimal`.
