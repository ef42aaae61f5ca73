# Preload a call's offloaded slices
Status: current. It goes on from [reading-a-store](reading-a-store.md).

## The problem

A year of 200 sparse series by `lttb` took 6,900 requests and 490 MB, from a store that had 296 MB. A list of the proxy's requests showed why.

- A slice of 1 MB was read in 13 requests, and a week's chart waited about eight times in turn. Each task found its own bytes, and tasks of different chunks never joined their reads.
- After a second, the gateway took a call for late, and had another node read everything again.

## The roofline

A slice takes one request for its directory and one for each stretch of wanted bytes, so two waits. 200 series of `uneven` lie in 8 slices a week: 850 requests and 290 MB for a year.
A dense run takes at least one request for its sieve, since a window's runs lie a megabyte apart. That is 1,060 for 30 days of 200 series, and 10,600 for a year.

## What each change gained

385 days of `uneven`, on three cores that the nodes shared with MinIO and its proxy. Cells have the median of four or five dashboards, their requests and their MB.

| | 7 days on the grid, `m4` | 90 days on the grid, `m4` | A year, `lttb` |
|---|---|---|---|
| Thinned levels | 411 ms, 148, 10 | 911 ms, 577, 66 | 6.2 s, 6,878, 497 |
| One reader for neighbouring runs | 340 ms, 139, 9 | 513 ms, 450, 50 | 5.6 s, 6,907, 486 |
| Preloading, and a later hedge | 130 ms, 28, 11 | 429 ms, 237, 65 | 1.4 s, 1,084, 290 |
| Overviews from the start, and a first hedge after 80 ms, not 200 | | 300 ms, 251, 20 | |

We guessed that the repeated bytes came from three holders reading the same slices, and fixed that first. Most came from the hedge. That was not timed apart from preloading, but only the last column is slow enough to meet it.

## Dense series

Preloading leaves long runs alone, and gained them nothing: 30 days of `scada` by `lttb` still took 3.4 s and 2,600 requests on those three cores. They were over 80% busy, at 3 to 4 ms for each request.

We guessed that surveys were most of a year's bytes, and gave its pieces 8 windows in place of 2. For 15 series that cut 92 MB to 81, and 1,583 requests to 1,554.
A run thus takes two requests where the roofline has one. `experiments/cold` counts about one miss of a sieve for every two runs, and the rest are directories, surveys and the ends of the range.

On 12 cores of a quiet host, in three runs each, 30 days by `lttb` took 1.76 to 1.80 s before all this and 1.72 to 1.79 after. So that miss had been MinIO's share of three cores.
30 days on the grid by `m4` fell from 218 to 253 ms to 136 to 197. Recent dashboards had medians of 15.6 to 17.9 ms before, and 16.7 to 17.6 after. `docs/performance.md` has the rest.
The load of the dense year was cut off there before it had settled. Its nodes then made 500 or more requests after some restarts with no chart that needed them, and we did not find out why.

## Leads

Only keeping something local gets under one request a run. The coarsest sieve of each run, gathered by series as an almanac is, would halve a year's requests.
A run that the range cuts takes its guide, a leaf and its sieve in turn, and the first and last are neighbours.
