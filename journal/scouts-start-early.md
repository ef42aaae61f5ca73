# A scout fetches its lists as it starts
Status: current.

## The problem

The first chart of a year on 300 restarted nodes took [95 to 270 ms](drawn-at-home.md#on-16-machines), where 100 are allowed. We suspected nodes that were not yet ready, and overviews that were not yet in use.

## Where the time went

The runs had 300 nodes with mutual TLS on 16 busy cores of one host, and a year of the `walk` in 301 windows. That is 1 Hz and not 100, but it has the same runs and cells, and the chart reads only levels.
Before each run all nodes restarted, and their slices and side files left the page cache. These answers were not compared with the reference.

| The first chart names its series | ms | Calls |
|---|---|---|
| Exactly | 23, 19, 15, 15 | 1 |
| By a selector with a label | 170, 181, 211, 258 | 2 |
| The same again, through that gateway | 3 to 4 | 2 |
| By a bare name, which may be in any group | 82, 100, 109, 134 | 100 |

So both suspicions were wrong. The [scout](fan-out-at-scale.md#scouts-keep-the-lists) fetched the lists of 256 groups while the chart waited, which takes a handshake with each of over 100 nodes.

## Options

| First chart by a selector, by either method | ms |
|---|---|
| As it was, 3 s after all nodes are ready | 281, 249, 410, 201 |
| Fetch 256 lists at once in place of 32 | 206, 222, 373, 128 |
| **Fetch them as the scout starts**, likewise, in later runs | **37, 14, 51** |
| The same, as soon as all are ready | **35, 36, 60** |

A scout looks each second for groups of which it has no list at all. So a node that becomes a scout later is ready too, and lists that merely grow old still wait for a query. A bare name still costs a cold gateway its 100 handshakes.
