# The whole job on separate machines

**The question.** Six nodes on one host share a disk, and their cores wait for the host's. Do the tails of posts and of the widest charts remain where each node has its own, at the full size?

Each run is `wholejob --size full`, on eight virtual machines of 4 cores, with five more for the generators. A round trip takes 2 ms. The machines' network runs on their own cores, and takes 0.6 to 0.9 of the four. With what the hosts withhold, a node gets about 2.4 cores when its machine is full. We had expected four.

## Two runs to find the bottlenecks

| p99, ms | `d6ef358d` | `1a46c9d7` |
|---|---|---|
| 200 series over 90 days: healthy; one node paused | 8,500; 6,000 | 3,000; 4,100 |
| An hour or a day | 970 | 730 |
| Any class on the grid | 240 | 300 |
| Failed dashboards: in those periods; beside posts of every second | 39; 94 | 44; 81 |
| Posts: of every 4 s; of every second | 1,100; 4,900 | 1,400; 11,000 |
| Backlog after all nodes pause | Not cleared | Not cleared |
| Time that the hosts withheld from a node | 2 to 14% | 2 to 30% |
| Checked series, all exact | 793 | 833 |

So they were worse than on one host, and not better.

- A gateway that had dropped its copy of a run in the middle of a chart fetched the whole file. That was mended between the two runs.
- The widest dashboards were refused in bursts that had drained three seconds later.
- After the pause there were over 220,000 refusals, and each made a turbine connect to another node.

## Three runs after those were mended

Do they hold on the same kind of machines? One host did not show these faults.
