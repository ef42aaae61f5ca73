# Import left out numbers on the word of a heading

State: fixed
Covers: import_columns_and_rows_left_out

**Found by** the tester of clients and connectors, a model.

**How it showed.** With exit 0, `0x1F` under `alarm` and `270deg` under `Wind direction` were left out as text. A torque under `Tz` became each row's offset from UTC. With `--no-headings`, first rows with a date like `Okt 20 2024` vanished.

**Cause.** A heading of remarks excused every cell without a fraction. A column was the zone by its heading alone. A first row passed for a title if its time began with a letter.

**Fix.** Hexadecimal numbers and those with a unit count as readings under such headings. Plain numbers under `Tz` that change more than summer time would are a doubt. A first row with a year or a time of day, and a number, is listed.

**Test.** `TestNoHeadingExcusesNumbersThatAreLeftOut` failed in all four cases.

**Cost.** Those columns need `--skip-column`, `--value-column` or `--time-column`.
