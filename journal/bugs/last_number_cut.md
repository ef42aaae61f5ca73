# A file that is cut inside its last number can import

State: assumption
Covers: last_number_cut

**Found by** the tester of import and export, a model.

**How it showed.** `25` cut to `2` was stored with exit 0.

**Cause.** Many sound files end without a line break, so its lack proves nothing.

**Fix.** The row is listed if it has fewer decimals than all of at least eight rows before it, or if a time or a tag that ends it is shorter than all of theirs. A last quote that is not closed stops the import.

**Assumption.** In a column of whole numbers or of uneven decimals, the cut file is byte for byte a sound one.

**Test.** `TestEveryCellWithADigitIsAccountedFor`. `TestALastCellThatIsCutShort` also checks the stated behaviour.

**Cost.** A whole last row that is shorter than all others needs its line break.
