# The processor's time for a chart whose bytes are in memory
Status: current. [warm-decoding](warm-decoding.md) goes on from it, and [avx512-twins](avx512-twins.md) says which loops remain.

## The problem

With [sieves](sieves.md), long charts on separate machines were limited by the processor and no longer by the disk. We wanted 90 days in half of 0.2.0's time, and
no series slower than it was. **We reached neither.** [warm-decoding](warm-decoding.md) goes on from here.

`BenchmarkChart` builds no tiers, so it does not show this. We ran the loop of `experiments/cold` on mapped weekly files, with each release's reader and
format. Each figure is the thread's CPU time for the whole protocol, the least of six tries at four ranges, with the series taken in turn so that none stays in
the processor's cache. The programs shared one core of a machine whose load was 35 to 85. A fleet's mean repeats within 3%, and one series within about 15%.

## The roofline

A fused loop over decoded candidates takes about 100 ns a bucket, but it leaves out most of the work. A 90-day chart of `scada` has 1,500 buckets, and took 440 ns for each:

| | Count | Share |
|---|---|---|
| Decoding and checking pages of a sieve | 115 pages | 22% |
| Marks, sums, guesses and proofs in batches | 1,295 buckets | 25% |
| The general search, for buckets that a batch did not prove | 346: 107 guesses outside the bucket, and 239 that lemma 1 could not prove | 21% |
| Exact sums, for surveys and rivals | 40 | 6% |
| Buckets without a sieve, packing, and the gateway's side | | the rest |

Pages and batches alone are 205 ns, and half of 0.2.0 is about 270. So half needs nearly all the rest to go, or pages that hold fewer numbers: a bucket decodes the sums of some 30 blocks, and uses those around two.

## What we tried

| Change | Effect on `scada` at 90 days | Kept |
|---|---|---|
| Lemma 2 against all of a bucket's candidates, in one vector pass, where lemma 1 fails. With it, the rival of a piece's first bucket is settled from the sieve's line and not from an exact sum | 495 to 456 ns | Yes |
| Four decoded records of the guide and not one; the bounds and places of a page decoded in 32 bits; strides in place of binary searches among dense candidates; a first page prefetched | 456 to 439 ns, and a counter 819 to 751 | Yes |
| Skimming small uneven buckets if the first leaf is level | None. `mixed`'s state signals at one day: about 120 to 60 or 80 ns | Yes |
| A page's columns aligned to cache lines | None: 413 and 417 ns | No |
| Decoding a detail only up to the edge; sums in a loop apart from the marks; prefetching the leaves of a vague mean | None: 451 and 451 ns | No |
| Prefetching all of the next unit from a short grouped column | None, on twelve series | No |
| The pyramid in place of the sieve | 457 to 683 ns. A counter gains, 798 to 609, but 0.2.0 took 496. State signals gain little or nothing | No |

The last was to be chosen where the leaves are in memory. But `Source.Has` knows only the pages that a chart has asked for, and a chart that uses a sieve does not ask for the leaves.
It would take a system call for every 512 KiB to find out.

We did not build a vector kernel for the marks, sums and proofs. Those are a fifth of the time, so we reckon that it would save a tenth, for a second copy of the bounds.

## The result

Time over 0.2.0's, for `lttb`, before and after the first two changes. The columns up to 7 days also have a change to when skims give up. `mixed` is one sensor of each of 32 kinds. That leaves out five fast or turning kinds, which gain most from sieves.

| | 1 hour | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|
| `scada` | 1.08; 1.08 | 0.95; 0.94 | 1.02; 0.97 | 0.86; 0.78 | 0.82; 0.73 |
| `mixed` | 1.07; 1.05 | 1.01; 1.07 | 1.07; 1.07 | 0.97; 0.93 | 1.03; 0.93 |
| Walk | 1.07; 1.10 | 1.14; 1.10 | 1.00; 0.97 | 0.70; 0.63 | 0.70; 0.65 |
| Counter | 1.04; 1.06 | 1.30; 1.19 | 1.23; 1.28 | 1.16; 1.13 | 1.63; 1.34 |
| `mixed`'s status | 1.02; 1.00 | 0.50; 1.05, and 0.67 with the third change | 0.86; 0.86 | 1.25; 1.28 | 1.35; 1.31 |
| `scada`'s bearing temperature | 1.14; 1.14 | 1.10; 1.08 | 1.76; 1.32 | 1.61; 1.60 | 1.00; 0.79 |
| Ramp | 1.14; 1.11 | 1.21; 1.13 | 1.06; 1.05 | 1.29; 1.40 | 1.26; 1.25 |

At 90 days `lttb-time` takes 0.56 on `scada` and 0.71 on `mixed`. `m4` takes about 1.2 at 30 and 90 days. Cold bytes and reads did not rise on the ten series that we counted.

Where a series is still slower, its profile differs mainly in decoding. Grouped columns take up to twice as long as the plain ones of 0.2.0, which is the price of their [smaller size](sieves.md#the-result).
A counter's sieve also has several times the candidates of a walk's.

On real nodes, with 60 series of `scada` and both releases running at once, in CPU ms a dashboard:

| 0.2.0; now | 1 hour | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|
| One node, two or three runs | 5.5; 4.7 | 14.5; 13.3 | 35; 34 | 53; 42 | 79; 55 |
| Six nodes, median of three | 11.3; 11.3 | 21.7; 20.1 | 50; 50 | 88; 78 | 130; 102 |

On six nodes the answers are 60% of the time. Nothing else is over a tenth: the gateway 7%, system calls 8%, allocation 6%, opening runs 5%.

## Wrong guesses

- **That the general search was for edges.** Two thirds of its buckets had the right guess, and lacked only the sharper lemma. Counting branches showed that, and no profile did.
- **That wall time will do if the quickest try is taken.** Two programs on one core interrupt every chart that lasts longer than a time slice, which made the slowest series look up to four times slower.
