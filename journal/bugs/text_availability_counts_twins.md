# The rule of twins left out text and coverage

State: fixed
Covers: changed_tag_halves_coverage

**Found by** testers of release 0.7.0, on a real node.

**How it showed.** A turbine's tag `firmware` changed. The availability of `mode = 'RUN'` counted three turbines for two, and the merged `coverage` of one that never missed a reading was 0.5.

**Cause.** Twins were looked for only among numbers, and a coverage did not count as a total.

**Fix.** Twins are of one field, whichever kind each has, and `coverage` is a total. A twin that has only the other kind bars a line or a held value too, since its points would have ended those. It does not bar an `increase`.
An integral with no hold takes one more look-up, for text.

**Tests.** `TestTheRuleOfTwinsCoversTextAndCoverage` tries every mix of kinds on two series. Also `TestATwinOfOnlyTextBarsALineButNoIncrease` and `TestANamedTwinThatHoldsNothingHalvesNoCoverage`.
