# SQL holds memory that its budget does not count

State: open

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

**Fix.** None was tried. The copying needs a bound, and the other three need to take their bytes from the budget.

**Tests.** `TestAPlanGrowsOnlyAsItsStatementDoes`, `TestARankingCountsTowardsSQLsMemory` and `TestAPageOfGroupsCountsTowardsSQLsMemory` are expected to fail. The join's batch has none.
