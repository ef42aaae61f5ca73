# As a flood began, queries that were not refused waited for seconds

State: fixed

**Found by** the project's check, in three runs of its overloads beside release 0.6.1.

**How it showed.** As `crowd` and `crowd-and-pause` began, another client's dashboard took 3.1 and 2.8 s. In another run the p99 of the crowd's answers was 3.8 s. Nearly all of that was at the gateway. The check allows 2 s, and 0.6.1 took at most 1.8.

**Cause.** Since [a query is refused only for the work before it](../refusing-few.md), a dozen waiters are spared if three places would serve them in time. But a flood cuts the limit to one place. And each of a hundred clients is modest beside one that asks often, so they kept even that one taken.

**Fix.** A spared query starts whenever fewer than three run, not counting those of modest clients. That rule had been left out, as it gained little in the model.
With it alone, another client's dashboard still took 2.2 s in two runs of two, as the spared then queued on the nodes. So more than six waiters are now judged by their debt alone, as in 0.6.1. In eight rounds of `crowd` that dashboard then took at most 1.6 s.

| Refused in [the model](../refusing-few.md#the-rule), of | 147,000 that took up to a sixth of the timeout | 87,900 up to a quarter | 68,400 up to a third |
|---|---|---|---|
| Three places for the spared | 0 | 26 | 634 |
| Those, and the time already waited counts as work before it | 56 | 309 | 2,524 |
| Those, and over three waiters are judged by the debt | 205 | 641 | 2,735 |
| **Those, and over six are** | **0** | 252 | 1,652 |

**Tests.** `TestQueriesThatAreSparedGetThePlacesThatTheyWereJudgedBy`, `TestACrowdStarvesNoQueryThatIsTooLateToBeRefused` and `TestADozenWaitersAreJudgedByTheirDebt`.

**Cost.** Loads near a third of their timeout are refused more often, though under half as often as by the debt alone. The first answers of `huge` still had a p99 of 1.3 to 3.3 s, against 1.2 to 1.4 in 0.6.1.
