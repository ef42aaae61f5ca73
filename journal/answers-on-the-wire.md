# Encoding and sending a dashboard
Status: current.

## The problem

A dashboard is 300,000 points, and the whole cluster has 15-50 ms of CPU for a short range. `strconv` takes about 90 ns
for a time and a value, which is 27 ms.

## Numbers in JSON

`BenchmarkNumbers`, ns a number, the least of 15 runs on a loaded machine:

| | Two decimals | float32 widened | float64 | Times on a grid | Jittered times |
|---|---|---|---|---|---|
| `strconv` | 61 | 70 | 68 | 23 | 21 |
| guess the decimals, convert 8 digits by multiplying (commit "Serve the HTTP API") | 17 | 32 | 29 | 5.2 | 10.8 |
| always try 4 decimals, take the text from tables | 6.8 | 28 | 29 | 2.9 | 6.3 |

We expected arithmetic to beat 200 KB of tables. It lost: it is one long dependent chain, and a sensor touches only a few
hundred table entries. The guess had a second fault, which the test against `strconv` found: 3e-7 came out in two
spellings, depending on the value before it. Values that are no short decimal go through Schubfach, whose digits feed the same
tables.

### Eight numbers at a time

On the `mix` fleet, JSON added 15 ms to a dashboard of 26. Two thirds of that were the numbers, and the rest copies and system calls.

Schubfach needs 128-bit products, which vectors lack. But from 2^-20 to 10^15 the power of ten is an exact float, and one fused multiply-add gives the product's exact error. So the shortest digits take about 40 vector operations, with no table and no branch, whatever the number of decimals. `base/vector/text_amd64.s` has the argument. Other values, and processors without AVX-512, keep the old path.

| ns a number, six runs in turn on a busy machine | Two decimals | float32 widened | Jittered times | Random bits, which all fall back |
|---|---|---|---|---|
| Singly | 10.6 to 11.6 | 42 to 47 | 9.4 to 11.0 | 68 to 73 |
| One loop | 9.3 to 11.3 | 9.2 to 9.9 | 3.2 to 3.6 | 74 to 83 |
| **Three short loops** | 6.3 to 10.6 | 7.7 to 9.7 | The same | 66 to 80 |

We expected 3.5 ns for a value, and blamed the loop's long chain of dependencies. Dividing it gained little: this machine runs about one vector operation a cycle, not two. 40 million random values equalled `strconv`'s.

| `bench --nodes 3 --fleet mix --devices 4 --class 1hx200`, CPU ms, three runs in turn | |
|---|---|
| Compact answers | 25.4, 26.3, 26.7 |
| JSON, singly | 40.4, 41.9, 43.3 |
| JSON, by vectors | 35.3, 37.2, 35.0 |
| That, sent in pieces of 256 KiB in place of 64: **lost** | 35.5, 37.6, 35.5 |

So JSON costs 0.62 of what it did, and the aim was a half. About half of what is left is the sending of 8.7 MB.

### Four at a time, with AVX2

The lean target's machines have no AVX-512, so that gain was none there. AVX2 has no 64-bit products, conversions or counts of zeros, and no permutation of bytes across lanes.
So the digits are divided as floats, their last zeros are found in a float's exponent, and the text is put together by overlapping stores. Values of up to four digits on each side of the point have a loop of their own.

| ns a number, the middle of three runs in turn | Two decimals | Integers | float32 widened | Jittered times |
|---|---|---|---|---|
| Singly | 7.0 | 7.4 | 38 | 7.5 |
| AVX-512 | 5.8 | 5.5 | 5.5 | 2.7 |
| AVX2, one way for all | 10.0 | 8.4 | 8.8 | 2.8 |
| **AVX2, with the loop for short values** | 3.7 | 3.1 | 7.9 | 2.7 |

That is as quick on the mix as AVX-512 was, so it replaced that. 40 million random values equalled `strconv`'s.
In a node the numbers take twice as long as here, and are then two fifths of what JSON adds. Sending is as much, and unpacking the workers' picks a tenth.

## Compression

`BenchmarkEncodeDashboard`, at each codec's fastest level:

| | CPU, ms | MB |
|---|---|---|
| JSON | 4.5 | 7.6 |
| JSON, zstd | 35 | 1.6 |
| JSON, gzip | 32 | 1.9 |
| Arrow | 0.34 | 4.8 |
| Arrow, zstd | 19 | 2.9 |
| Arrow, gzip | 18 | 3.1 |

Compressing costs as much as the rest of the dashboard, or more, and Go's client and every browser offer gzip unprompted. It
saves time only on a link slower than about 1.6 Gbit/s for JSON, or 0.8 for Arrow, and always costs capacity. So an offer is
taken up only for peers with public addresses, and only by a few cores at once. A client that ranks an encoding above
identity always gets it. The rule is wrong for a slow VPN with private addresses, whose clients have to ask.

## Slow readers

Two promises pull against each other: a 200 is never cut short, and slow readers must not starve others. An answer holds
its query budget until it is encoded, and encoding waits for the socket.

- A write deadline breaks the first promise.
- Encoding the whole answer up front only moves the memory.
- A quota for each client address punishes everyone behind a proxy.

We built none of those. An answer that has waited 250 ms is encoded into a nameless file by a timer, and its budget is
freed. On 3 nodes, 150 clients asked for a 7.8 MB dashboard over 6 s and read nothing. The 210 ordinary dashboards beside them
all succeeded, the slowest in 49 ms; 690 MB went to disk; the node grew by 190 MB; and a stalled client that then read got
its whole answer. The cost is a limit: past 2 GiB of such files, a reader that stalls for 5 s is dropped.

Slow senders are simpler, as a 503 is always allowed. They are left alone until memory is short, and then evicted.
