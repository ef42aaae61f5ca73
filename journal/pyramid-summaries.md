# What a pyramid node keeps: boxes, sheared boxes or hulls
Status: current.

## The problem

A 90-day chart at 1 Hz has 5,184 points a bucket. The first sampler decoded and scanned them all, at 143,000 ns a bucket.
To cost a hundredth of ClickHouse, a whole dashboard may spend about 1,100 ns a bucket, HTTP included.

Cold data adds a second limit: read at most a third of the bytes. A bucket is about two 4 KiB pages, so a search that
opens even one block in each bucket already fails.

## Options

`go run ./experiments/summaries` counts the blocks opened for each bucket. It gives every summary the true line and pick,
so these are best cases.

| Shape | Block | Box | Box sheared along the chord | Hull | Hull points |
|---|---|---|---|---|---|
| walk | 64 | 1.03 | 1.99 | 0.01 | 9.5 |
| walk | 256 | 1.13 | 1.96 | 0.05 | 12.2 |
| walk | 1,024 | 1.32 | 1.96 | 0.18 | 15.1 |
| counter | 256 | 20.79 | 1.71 | 0.12 | 11.6 |
| decimal ramp | 256 | 21.25 | 15.57 | 0.97 | 9.1 |
| arc | 256 | 15.23 | 1.93 | 0.06 | 253.5 |
| walk with sentinels | 256 | 1.11 | 1.12 | 0.46 | 11.3 |

A box of either kind must open the block that holds the pick, just to learn which point it is. A hull contains the pick.
We expected shearing to help everywhere; on the walk it is worse than a plain box.

## The choice

Hulls, up to 40 points. A larger hull becomes at most seven points and a *slack*, which is a sheared box in four
segments. Both are "candidates plus slack", so there is one search. Candidates are stored with the leaves' own codec, so
a page is just a thinned series, and the same vector loop scans it.

The writer need not find the exact hull, only a superset, so it keeps any point that floating point cannot judge.

## Leaving the edge leaves closed

The next bucket's mean needs part of two leaves. Opening them costs a page for each bucket, which would undo the hulls.
So the mean is first bounded from the nodes alone. On the 90-day walk that proved 98.8% of the picks, and 0.096 leaves
were opened for each bucket. With the page cache emptied, a chart read 24% of its range's bytes.

It took two things:

- Comparing points in pairs. After separate error bars, 45% of the buckets still had several points, mostly neighbours on
  a hull. Those move together when the slope changes, so their difference is certain even when neither is.
- Bounding a leaf along its chord. With "highest less lowest", a counter's mean was too vague to use, and it read 89% of
  its bytes. Now it reads 32%.

Arcs still read 42%: their pick turns on the exact slope, and is never a candidate.

## Leaf and page size

Nanoseconds a bucket, from `BenchmarkChart` with the two constants in `run.go` changed. The machine was shared, so each
figure is the 5th percentile of many charts. They were taken before the last round of tuning.

| Leaf, nodes a page | Bytes a point | Walk 7 d | 14 d | 30 d | 90 d | Arc 90 d | Ramp 90 d | Cold |
|---|---|---|---|---|---|---|---|---|
| 128, 16 | 1.96 | 399 | 493 | 600 | 768 | 2,285 | 2,764 | 30% |
| 256, 16 | 1.64 | 322 | 514 | 500 | 699 | 1,924 | 2,341 | 24% |
| **256, 32** | 1.62 | 317 | 473 | 471 | 628 | 1,701 | 2,066 | 25% |
| 512, 16 | 1.50 | 291 | 1,006 | 649 | 585 | 2,296 | 2,198 | 29% |
| 512, 32 | 1.49 | 285 | 994 | 685 | 560 | 2,270 | 2,246 | 29% |

128 is over the disk limit of 1.72 bytes. 512 wins at exactly 7 and 90 days and loses between them, though part of its
14-day loss is a scan threshold that we left as it was.

## What we got wrong

We aimed at 300 ns for a 90-day bucket, reckoned about 250 on paper, and reached 490. We expected cache misses to
dominate. They do not: one series drawn over and over took 579 ns, against 646 for 600 MB of them. Halving the
candidates, with leaves of 512, saved only 11%. The time is spread over decoding a page (about half), many short loops
and their mispredicted ends. Prefetching each edge leaf just in case made it slower, 646 against 619, so that is done
only when the leaf is sure to be opened.

On a real six-node cluster, under other load, decoding pages and searching them were a little over half of a 90-day
dashboard's CPU, with no function above 10%. Fetching the leaves' offsets along with each page, and a leaf as soon as
it is set aside, took another 4-6% off the search.
