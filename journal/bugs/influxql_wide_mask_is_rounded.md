# A wide mask lost its low bits

State: fixed

**Found by** a tester, a model..

**How it showed.** `status & 9223372036854775807` was always 0, with no error.

**Cause.** A literal became a float64 first.

**Fix.** An operator on bits refuses an integer that was rounded. I wrongly took formulas to share that code: see [formula_wide_mask_still_rounded](formula_wide_mask_still_rounded.md).

**Tests.** `TestAMaskThatWouldBeRoundedIsRefused`, seen to fail.

**Cost.** InfluxDB answers these.
