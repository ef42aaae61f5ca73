# What a 422 said would fit did not

State: fixed
Covers: over_budget_advice_does_not_fit, advice_misses_on_grid_or_late_rows

**Found by** the model that tested crashes and limits.

**How it showed.** With `gaps`, the points and the number of series that a refusal named were refused again, and `needed_bytes` was a third of the truth.

**Cause.** A replica drops its plans once it is over budget, and the gateway priced gaps by those plans. It also took gaps for a fixed cost, though their limit goes by the points and the number of series.

**Fix.** Dropped plans are priced from their bill. The advice is the largest request whose upper bound fits, with gaps and room for neighbours (`gateway/advice.go`). The number of series is by their mean, so the message says "about".

**Test.** `TestWhatARefusalProposesFits`, which fails under its mutant. The script passes.

**Cost.** The advice can be more modest than it need be.

**A second find.** The tester of this fix found advice that was about 1% too large, after late rows and on the grid. The unsealed points that may travel are an allowance of the request, which does not shrink with its series. So the advice for charts and aggregates sets that allowance aside. On the grid, fewer points widen the range to slices that the bill does not have. So the gateway plans the wider range, at most three times, and proposes no points if none have fitted by then.

`TestWhatARefusalProposesFitsAfterLateRows`, `TestWhatARefusalProposesFitsAnAggregate` and `TestWhatARefusalProposesFitsOnTheGrid` fail under their mutants. The proposed series are 6 to 10% fewer, and a refusal on the grid takes up to three more rounds.
