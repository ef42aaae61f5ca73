# Exact tests of a high bit were refused

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** `(a & 2^60) | (b & 2^60)` and `(a / 2^60) & 1`, with the numbers spelled out, were refused as losing bits.

**Cause.** The fix of [formula_wide_mask_still_rounded](formula_wide_mask_still_rounded.md) refused any high integer below the top of a side.

**Fix.** It may stand in brackets, and under `&`, `/` and `%`.

**Tests.** Two cases of `TestAMaskThatWouldBeRoundedIsRefused`, which the tester's script showed to fail.

**Cost.** None.
