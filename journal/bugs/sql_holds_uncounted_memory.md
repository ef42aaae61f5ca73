# SQL holds memory that its budget does not count

State: fixed

Covers: chain_of_steps_ends_sql, ranking_passes_sql_memory, grouped_results_pass_sql_memory

**Found by** a tester of 0.7.0, a model.

**How it shows.** With `--memory 32MiB`, one reader takes `shardline sql` past 600 MiB, where it should get `53200`. No node is harmed, but a process that is killed ends everybody's connections.

**Cause.** Only the operators that keep rows draw on the budget. These hold memory too:

| What | Why it grows |
|---|---|
| The plan of an aggregate over many `WITH` steps | `withoutProject` copies each step's expression into every place that reads it. Steps that read a column twice double the plan, and planning heeds no timeout |
| A subquery with a `LIMIT` of up to 1,000, joined on a label | It runs during planning, and its rows become constants, however long their texts are |
| A join's batch | It keeps the texts of up to 512 batches of its input |
| A `GROUP BY` that the cluster computes | Each cursor keeps its page of answers, which can have tens of MiB |

Reading the code showed more of the kind. A few bytes cut from a long text kept all of it. One long text could be every value of a row or a key. `max` counted only its first value.
Patterns were compiled without a count, and conditions were copied to each branch of a union. `regexp_replace` with `g` and `btrim` took quadratic time in one call, which no timeout reached.

**Fix.** Whatever can be large is taken from the budget, and looks whether its statement must stop. [sql-limits](../sql-limits.md) has the design and its costs.

**Tests.** `TestNoStatementTakesSQLPastItsMemory` and `TestNoStatementOutlastsItsTimeout` send the real program a statement for each of these causes, and random ones. `TestAPlanGrowsOnlyAsItsStatementDoes`, `TestARankingCountsTowardsSQLsMemory`,
`TestAPageOfGroupsCountsTowardsSQLsMemory`, `TestSmallPagesChangeNoAnswer` and `TestIdleCursorsLeaveRoomForOthers` each check one part.
