# Settling a shard's unknown anchor
Status: current, but [reading-once](reading-once.md) removed the probe.

## The problem

Each LTTB pick depends on the one before, so a shard cannot start until the shard before it has finished. 90 days are 14 pieces a series, and a
year of daily slices is 365.

## Options

All are one mechanism in `internal/sampling/stitch`: a piece is a function from an anchor to picks and an exit, and the gateway remembers each value of it
that it has learnt. They differ in which values it asks for early.

- **Relay** asks only for the true anchor.
- **One guess** starts every piece from its first bucket's highest point, and then redoes it from its predecessor's exit until the walks meet.
- **Two guesses** also start from the lowest point.
- **Probe** tries two guesses on one piece, and then guesses if they met and relays if not.
- **Candidates** (each shard sends every point that could win, in one round) was not built. It needs the same count and survey rounds first, so it could
  save only the one or two rounds of redoing, and an early trial left 159 points a bucket on a smooth curve, which no budget covers.

`experiments/anchors` runs the real protocol and kernel in one process: 200 series of 90 days, to 1,500 points, with a 2 ms sleep in each round and 8 cores.
Rounds include the count and the survey. The machine's load was 35-150, so times repeat only to about a third. Rounds and bytes are exact.

| 13 slices: rounds / MB / CPU ms | Relay | One guess | Two guesses | Probe |
|---|---|---|---|---|
| walk | 15 / 5.3 / 137 | 4 / 5.9 / 220 | 4 / 6.2 / 297 | 5 / 5.9 / 248 |
| energy counter | 15 / 5.2 / 199 | 4 / 5.7 / 166 | 4 / 5.9 / 166 | 5 / 5.7 / 255 |
| arc | 15 / 5.3 / 430 | 4 / 6.0 / 550 | 4 / 6.4 / 692 | 5 / 6.0 / 630 |
| vibration (a zig-zag) | 15 / 5.3 / 210 | 7 / 10.3 / 412 | 6 / 10.7 / 494 | 15 / 5.7 / 269 |
| ramp | 15 / 5.3 / 469 | 10 / 10.3 / 1,033 | 9 / 10.4 / 979 | 15 / 7.6 / 698 |

| 300 slices: rounds / MB / CPU ms / wall ms | Relay | One guess | Two guesses |
|---|---|---|---|
| walk | 302 / 17 / 682 / 1,220 | 9 / 33 / 1,382 / 415 | 7 / 35 / 1,525 / 420 |
| vibration | 302 / 16 / 1,109 / 1,475 | 6 / 42 / 2,797 / 663 | 5 / 37 / 2,843 / 650 |
| arc | 302 / 17 / 862 / 1,547 | 7 / 43 / 3,570 / 846 | 66 / 53 / 3,694 / 1,098 |
| ramp | 302 / 17 / 949 / 1,359 | 118 / 40 / 2,802 / 1,018 | 50 / 40 / 2,791 / 822 |
| random bits | 302 / 89 / 2,516 / 2,119 | 295 / 135 / 3,662 / 2,491 | 291 / 135 / 4,534 / 2,293 |

Where rounds run into the dozens, the series spent its allowance for guesses and finished by relay. A single series has the budget to go on:

| One series, 365 slices: rounds / wall ms | Relay | One guess | Two guesses |
|---|---|---|---|
| walk | 367 / 923 | 10 / 40 | 5 / 25 |
| vibration | 367 / 920 | 14 / 46 | 5 / 29 |
| ramp | 367 / 969 | 12 / 54 | 8 / 39 |

On six real nodes, with 200 walks of 30 days in 14 or 15 pieces, three alternating runs each:

| | Requests | CPU ms, one at a time | p50 ms | CPU ms, four at a time |
|---|---|---|---|---|
| Relay | 86 | 338-383 | 105-110 | 289-293 |
| One guess | 22 | 289-313 | 48-65 | 269-279 |
| Probe | 28 | 317-324 | 55-65 | 274-288 |

Sent as 20 panels, in an earlier run, the relay made 926 requests and took 585-682 ms of CPU, against 316 requests and 506-556 ms with one guess.

## The choice

`stitch.WayFor`: relay for two or three pieces, probe for a large dashboard of up to 16, two guesses for up to four series, and else one guess. One series in 365
slices on 240 real nodes on one machine took 6 rounds, 46 ms at the median and 79 ms at the worst of 60.

## Wrong guesses

- **That the relay is cheapest.** In one process it is, so large dashboards relayed at first (commit "Choose between relay and guesses by the shape of the request"). On real
  nodes each round also costs calls and wake-ups, and waits for its slowest goroutine. It wins only where walks do not meet, and the probe finds those series.
- **That a wrong guess soon meets the true walk.** On stationary noise the picks alternate high and low, and the walk of the other parity never meets it. Redoing only the latest walk
  would be quadratic, so the gateway keeps all walks and follows whichever chain the first point leads to.
- **That keeping them was enough.** The first guesses can all agree with each other and all be wrong, and the correction then moved one piece a round: 15 rounds for 13 pieces. Asking all
  later pieces for the other guess, once one pair of walks has failed to meet, made it 7.
- **Where to place a piece.** It stays on its first node to keep its pages warm, but its first step is a light survey, so every piece went to the fewest nodes (3.6 of 6). Pieces are now placed by
  the work of all their rounds.

## Details that mattered

Naming an earlier walk by all its picks would send half as much again as the walk itself. It is named by its picks at buckets 0, 1, 2, 3, 4, 6, 9, 13 and so on, which costs at most
half as many buckets again before the meeting is seen. A piece that lies inside one bucket sends one candidate, and all such pieces are asked at once, so a chart of 3 points over 400 slices is not 400 rounds.
