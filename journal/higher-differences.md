# Differences of higher order for calculated values

**Replaced** by [polynomials](cost-of-a-bucket.md). `9acc2fc6` is the last commit that has it. A calculated signal took a fifth of the bytes, and its warm charts up to 1.6 times the CPU.

## The problem

A float64 with no noise is no short decimal, and its bits change by more than 32 from point to point, so it took 4.7 bytes. No sieve pays for a smooth curve either, so a chart of 90 days read 36 MB.

## The design

A leaf stores differences of the values' bits, of an order up to 7, in an ordinary column. The first few, and those where the exponent changes, are listed apart.
The order comes from three samples of 12 numbers, so a noisy signal is turned down after two rounds of subtraction. Decoding takes a running sum for each order, all in one pass, and a stepwise column gives one of them at no cost.

| Bytes a value in leaves, at 100,000 points | |
|---|---|
| A day's sine | 0.67 |
| A sine through zero | 1.38 |
| Two sines | 1.51 |
| A total that rises by π | 0.24 |

Whole files of `mix_calculated` go from 4.72 to 0.94 bytes a point, and those of `mix` from 2.61 to 2.32. Writing takes as long as before.

## Charts

By `go run -C experiments ./cold -series mix_calculated -days 0.0417,1,7,30,90`, with and without `-format 2`, three times in turn on a busy machine.

| Version 2; 4 | Hour | Day | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|
| KB | 26; 12 | 394; 67 | 2,698; 415 | 12,113; 2,439 | 36,293; 7,317 |
| Reads | 2.3; 2.3 | 2.5; 2.5 | 8.4; 4.0 | 45; 16 | 129; 32 |
| Warm ns a bucket, median | 41; 44 | 145; 223 | 765; 1,372 | 2,451; 2,946 | 3,115; 3,779 |

It is kept for the disk, the cache and cold charts. That table is from before the steps below. For those, five programs shared one core and drew the same charts, three times. The cells are medians of CPU over version 2's.

| Step | Day | 7 days |
|---|---|---|
| A pass for each order | 1.58 | 1.74 |
| All orders in one pass, on transposed blocks, in AVX-512 | 1.45 | 1.59 |
| Integer columns multiply by a 32-bit unit, in AVX-512 | 1.45 | 1.53 |
| **The one pass has only its AVX2 form** | **1.45** | **1.58** |

Three sums of a leaf take 136 ns, against 153 in passes with AVX-512 and 235 with AVX2. The sums were only a quarter of a week's chart, so no quicker loop can reach 1.05. Grouped columns and the listed numbers are most of the rest.

## Options

| Option | Result |
|---|---|
| Let the stepwise column take the last difference | Built. One pass fewer, and a day's sine went from 0.72 to 0.67 bytes |
| Higher orders for decimals and float32, which most counters are | Not built. Charts search those as 32-bit fields, and would have to decode them whole |
| Differences between numbers 8 apart, which vectors sum without shuffles | Not built. It needs 8 times the first numbers, and by a count of cycles recovering those eats the gain, unless all passes are one routine in assembly |
