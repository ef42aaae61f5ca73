# A stopped rule holds back the expiry of others' statistics

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** A token with a scope had a rule that could not run. Nothing expired in the measurement that it wrote to.

**Cause.** The next rule of a chain waited for it in all of that measurement.

**Fix.** A series waits only for the rules that may write it.

**Test.** `TestAChainWaitsOnlyWhereAStoppedRuleWouldWrite`.
