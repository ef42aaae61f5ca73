# What a 422 said would fit did not

State: partly fixed
Covers: over_budget_advice_does_not_fit, advice_misses_on_grid_or_late_rows

**Found by** the model that tested crashes and limits.

**How it showed.** With `gaps`, the points and the number of series that a refusal named were refused again, and `needed_bytes` was a third of the truth.

**Cause.** A replica drops its plans once it is over budget, and the gateway priced gaps by those plans. It also took gaps for a fixed cost, though their limit goes by the points and the number of series.

**Fix.** Dropped plans are priced from their bill. The advice is the largest request whose upper bound fits, with gaps and room for neighbours (`gateway/advice.go`). The number of series is by their mean, so the message says "about".

**Test.** `TestWhatARefusalProposesFits`, which fails under its mutant. The script passes.

**Cost.** The advice can be more modest than it need be.

**Still open.** The tester of this fix found advice that is about 1% too large. By reading: the unsealed points that may travel are an allowance of the request, which does not shrink with its series, and on the grid fewer points widen the range. `TestWhatARefusalProposesFitsAfterLateRows` is expected to fail. No fix was tried.
