# A wide mask was still rounded in formulas, and where it was computed

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** A formula's `status & 9223372036854775807` gave 0, and so did `status & (4611686018427387904 - 1)` in InfluxQL.

**Cause.** The [first fix](influxql_wide_mask_is_rounded.md) marked only the literals of InfluxQL.

**Fix.** Both ask `lossyMask`. An integer over 2^53 must be exact, and may only mask or shift. The marks are gone. Results that data or `pow` take past 2^53 are rounded like any other.

**Tests.** `TestAMaskThatWouldBeRoundedIsRefused`, seen to fail.

**Cost.** None.
