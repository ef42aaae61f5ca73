# A stopped rule holds back a whole measurement further down its chain

State: fixed

**Found by** the author of [final results](../final-results.md), a model.

**How it showed.** The first rule of a chain of three had stopped, and read one turbine. Nothing expired in the measurement that the second rule wrote, for any turbine.

**Cause.** The second rule told the third one time for all its feeders, and so lost their scopes.

**Fix.** A wait has the feeders as a tree, and a series waits only for those from which it comes. Past 64 feeders of one rule, all its series wait for the earliest, as they did.

**Test.** `TestAChainOfThreeWaitsOnlyWhereAStoppedRuleWouldWrite`.
