# A wider scope stops a member's rules

State: fixed

**Found by** a tester of the clients, a model.

**How it showed.** An admin widened a user group from `{site="de-1"}` to `{site=~"de-.*"}`. Its members' rules stopped, their own boards got 404, and statistics of `de-1` were outside such a write scope.

**Cause.** The test of whether a scope covers a selector gave up on any pattern, even where the selector lists its values.

**Fix.** Listed values are tried against the pattern. Two different patterns are still not compared, nor is a list that only several selectors cover together. A rule then stops and says so, until it is applied again.

**Test.** `TestASetCoversWhatRepeatsOrSatisfiesItsMatchers` and `TestARuleFromSingleSignOnStopsWithoutItsScope`.
