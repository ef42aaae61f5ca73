# In WHERE, / did not truncate a field that was written as an integer

State: fixed

Found by the tester of clients and connectors, a model.

**How it showed.** With `k=8i` and `k=9i`, `WHERE k / 2 = 4` held for one point, and in InfluxDB for both.

**Cause.** Every value was stored as a float, and its type was not kept.

**Fix.** A series [has a type](../series-types.md), and a condition that divides asks for those of its fields. Series of earlier releases stay floats, as they stored `k=8i` and `k=8` as the same bytes.

**What lost.** Guessing from the values. On the 77 fields of four real sensor files, refusing a division where all values in the range are whole would have refused 11 right answers, among them a mast's air pressure.

**Tests.** `TestIntegerFieldsDivideInWhereAsInInfluxDB`, `TestAFieldOfIntegersStaysOneUntilItGetsAFloat`, `TestASeriesIsAnIntegerUntilAFloatIsStoredInIt` and `TestNoTypeIsLoggedUntilEveryNodeKnowsTypes`.
