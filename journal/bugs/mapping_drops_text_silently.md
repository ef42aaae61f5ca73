# Words in a column of values were dropped

State: fixed
Covers: mapping_drops_text_silently

**Found by** a model that tested release 0.6.0.

**How it showed.** A mapping from a month without alarms dropped all later ones, with exit 0 and no note. A historian's table lost each series of words, and a Parquet column lost its words to one `0`.

**Cause.** The loader took any word without a digit for a missing value. The guesser also left out text with no heading, or a repeated one.

**Fix.** Each cell of values or text is a mark for no value, or is sent, or is refused. Words become the field's text. Refusing them lost: a logger's `fault` would fail every import, with no way to keep it.

**Test.** `TestStoredSkippedAndRefusedCellsAddUp`, `TestWordsAmongValuesAreText`.

**Cost.** Such files make more series. The check keeps a byte for each series, and each device's key.
