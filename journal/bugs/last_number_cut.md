# A file that is cut inside its last number can import

State: partly fixed
Covers: last_number_cut

**Found by** the tester of import and export, a model.

**How it showed.** `25` cut to `2` was stored with exit 0.

**Cause.** Many sound files end without a line break, so its lack proves nothing.

**Fix.** The row is listed if it has fewer decimals than all of at least eight rows before it.

**Still open.** In a column of whole numbers or of uneven decimals, the cut file is byte for byte a sound one.

**Test.** `TestEveryCellWithADigitIsAccountedFor`. `TestLastNumberCutAmongUnevenDecimals` shows what is open.

**Cost.** None.
