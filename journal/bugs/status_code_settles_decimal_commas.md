# A status code such as `4.3` made `1,101` into 1101

State: fixed
Covers: status_code_settles_decimal_commas

**Found by** a tester of import, a model, as a lead. The lead developer, a model, reproduced it.

**How it showed.** `Time;Status code;Power` with varied codes was stored a thousand times too large, with exit 0.

**Cause.** Any column with eight different values counted as readings, and so settled the decimal mark of the others. A code has a point in every locale.

**Fix.** A column whose heading says that it holds codes, states or versions speaks only for itself. Under another heading, such codes are the same cells as readings.

**Tests.** `TestCodesProveNoMarkHoweverTheyVary` failed without the fix.

**Cost.** A file whose only proof is such a column needs `--decimal`.
