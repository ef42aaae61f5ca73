# The restart rule under membership changes
Status: current.

## The problem

The starting rule was checked for three fixed replicas: after each start, hear from the others, take the next term, and
support no candidate behind them. It said nothing of five replicas, checkpoints, or nodes that leave and come back under
the same ID. `docs/internals/replication.md` has the rule as it is now. This is where each addition came from.

## Found by argument, before any run

| Hole | Fix |
|---|---|
| Of five voters, the three that answer may not include the leader, which still counts an acknowledgement that the disk has lost. | A second round, in which peers first leave that leader's term. Asking all four others would also do, but one dead node would then block every restart. |
| Raft commits under the old membership until it applies the new one, so answers from a majority of the new may miss an entry. | No proposals during a change, and three answers rather than two among four voters. |
| The longest log may be a learner's, and nobody can pass that fence. | Only voters' tails count; everyone's commits do. |
| A copy of a directory taken just after creation would say "nothing promised yet" for ever. | That fact lives only in memory. |

## Found by the simulation

The first 300 seeds passed. Of the first 20,000, six replaced a committed entry and four left a group stuck for good.

| Seeds | What happened | Fix |
|---|---|---|
| 2174, 8558, 9350, 18647 | A node that came back got a checkpoint from when it was the only voter, restarted, and led alone. | A checkpoint is sent only with the present membership. |
| 18865; 4650 looked alike | A removed node came back empty, heard only from a stale voter and an empty one, and voted for the stale one. | Its fence includes the commit that it remembers. If any voter is empty, it hears from every node in the layout. |
| 1121, 2250, 4019, 13538 | A change from three voters to two committed on the leaver and one other, whose disk was then lost. Only the leaver had the log, and it could not lead. | The leaver's acknowledgement does not count. |
| 19468, in a later 20,000 | Both voters of an old membership had forgotten, and the one node that knew better was listed as leaving. | Leaving nodes must answer too. |

The last fix has a price: a voter that loses its disk while a dead node is still listed as leaving waits for that node,
or for an override. We prefer that to a silent loss.

## A wrong guess

For seed 18865 we first blamed the removed replica for forgetting its uncommitted membership changes. We made it keep them,
and 20,000 seeds passed. That proved nothing: any change gives every seed a new history, and the bug showed in 2 of 20,000.
Writing the case as a script showed that the explanation did not fit, and the real hole was still open. The first fix stays,
as it is needed by argument, but no test fails without it.

So each of these bugs has a script in `restart_test.go`. Mutants in `scripts/mutants.sh` put most of them back, and two of those
survived at first, because a later safeguard covered the scripts' empty disks. The scripts now use old disks too.
The last fix also covers the script for seed 2174, so its mutant is now caught only by random seeds, as a stuck group.
