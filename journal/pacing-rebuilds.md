# Rebuilding a lost zone in turns

**Stands.** A node sends or takes one group's state at a time. [replication.md](../docs/internals/replication.md) has the rule.

## The problem

When six of 18 nodes counted as dead, all 36 groups copied their states at once, and an hour's chart waited 2 s. We had put all of that down to the copying. Reading and the simulation showed three more causes.

| Cause | Change |
|---|---|
| Gateways asked a move's newcomer like any replica. It kept each call for 200 ms, and its whole node was then avoided. With a zone lost, every node is a newcomer somewhere | It is asked last |
| A death often changes the control leader, which at first reports nobody absent. Gateways then called the dead nodes, for 135 ms each | A dead member is avoided |
| Replacing a dead preferred leader caused a hand-over, and the new leader began the rebuild again | The present leader becomes the preferred one |
| Two more rebuilds began at each look, however many ran | The rule above, with the least safe groups first |

## Options

| Question | Choice |
|---|---|
| Pace the chunks, or the moves? | The moves. Paced chunks would still have all leaders encode their states at once, and keep their logs meanwhile |
| Wait minutes for a whole zone? | No. Each group is one loss from stopping until it is rebuilt |
| Give way where? | Before a leader adds the newcomer, for 10 s at most. It goes by its own node's queue, so a busy newcomer is not spared |

A lost zone takes at most three times the fewest turns that the rule allows, on 6 to 300 nodes.

## Numbers

Six nodes in three zones shared three cores, with 300,000 series at 375,000 points a second in six groups, and 40 dashboards a second of an hour or a day. The cells are for the 12 s around the rebuild. No request failed.

| In turn | p99 of dashboards, ms | Slowest | p99 of writes | The rebuild, s |
|---|---|---|---|---|
| Before | 315; 497; 379 | 633; 833; 747 | 132; 157; 159 | 1.5; 1.5; 1.5 |
| After | 81; 87; 79 | 112; 137; 136 | 122; 123; 103 | 1.5; 2.0; 2.5 |

Only the third run has all the changes, and they were not measured apart. In the simulation, removing the first, the second or the last fails a test.

## Wrong guesses

- A newcomer's [restart rule](restart-rule.md) causes an election, in which the warden saw no leader, and so took its nodes for free.
- A zone's nodes are given up a moment apart. The first rebuilds chose the next to die as their newcomers, so an absent node now counts as busy.
- One look at the queue does not show a burst, as even a flooded node has gaps.

## How it works in 0.7.0

### Turns of rebuilds

Each new member costs its leader a checkpoint, so the replicas of dead nodes are rebuilt in turns: a node sends or takes one group's state at a time, and the groups with the fewest replicas and domains left go first. A move that has taken 20 s no longer holds up others.
A leader whose node has a queue of queries waits up to 10 s before it adds a member, unless the group is short of voters. Gateways ask a move's newcomer last.
