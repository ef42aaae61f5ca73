# A formula's value began only at a point, and its lines ignored where it stopped

State: fixed
Covers: availability_ends_at_first_lull, late_point_leaves_episode_open, or_alert_needs_both_sensors, spared_text_passes_where

**Found by** testers of release 0.7.0, on real nodes.

**How it showed.** The `energy` of `power` where `mode = 'RUN'` counted a stop of ten hours at full power. The availability while `wind > 3` ended at the first lull, and was 0.28 for 0.95.
An alert on `gearbox > 90 OR generator > 90` stayed shut once one sensor had died. One on a ratio stored an episode with no end, as a value outlasted the results that were not finite.

**Cause.** The definition: see [derived-values](../derived-values.md). For lines, the stream did not visit the times of the condition's inputs at all.

**Fix.** From cluster version 8 on, the value is a function of the values that hold. InfluxQL's `integral` under `previous()` goes the same way. The screen of alerts no longer takes a device for quiet because it lacks a field that the condition can do without.

**A bug of the fix.** Lines now ask for carries, and so get spared values. A tester found that an aggregate's own `where` then took a spared text for a point at its time. Such an input now reads no spared value.

**Tests.** `TestASparedValuePassesNoConditionOnPoints`, `TestADerivedValueGoesByTheValuesThatHold`, `TestTotalsOfStoredSeriesCountOnlyUnderTheirCondition`, `TestATokenKeepsItsRuleForFormulasAcrossTheUpgrade`, `TestAnAlertGoesByOneSideOfAnOr` and `TestAnEpisodeEndsWhereItsFormulaHasNoValue`.
