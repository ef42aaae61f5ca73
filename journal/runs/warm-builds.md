# Warm dashboards of several builds, side by side

These are the runs of [warm-causes](../warm-causes.md). Cells are a build's CPU time as a percentage of that of `2325941`, as the median of the rounds. No request failed. The command does not check answers.

```sh
go run -C experiments ./compare/builds --dir DIR --count 30 --rounds 3 OLD NEW
go run -C experiments ./compare/builds --dir DIR3 --history 1d --nodes 3 --pin 2,6,10 --memory 1 --at-once 6 --turn 24 --count 72 --rounds 3 --ranges 1d OLD NEW
```

## An idle host with AVX2, 200 series, `de1ea44`

| Run | 1 hour | 1 day | 7 days | 30 days | 90 days | 1 day, three pinned nodes |
|---|---|---|---|---|---|---|
| 1 | 115 | 104 | 86 | 123 | 117 | 92 |
| 2 | 100 | 105 | 91 | 123 | 120 | 95 |
| 3 | 106 | 99 | 88 | 121 | 122 | 91 |
| Each range alone after a start, under `perf` | | 99 | | | 103 | |

## The same kind of host, `67aa5d1`

This build has the new price of copies. Six runs with `--ranges 30d,90d` gave 105, 104, 110, 107, 107 and 102 for 30 days, and 110, 107, 109, 109, 105 and 107 for 90.
`bench --serial` on the same product, for 2 s after a warm-up of 15, had given 166, 102 and 211 for 90 days on a noisier host. We did not find out whether that was the noise, a cache that still grew, or copies under way.

## A host with AVX-512 at a load of 70 to 400, 60 series

Runs with the same number ran at once. Those with one range were under `perf`.

| Run | Build | 1 hour | 1 day | 7 days | 30 days | 90 days |
|---|---|---|---|---|---|---|
| 1 | `feef609` | 78 | 109 | 117 | 128 | 120 |
| 2 | `feef609` | | | | | 121 |
| 2 | That with 16 bytes a pick | | | | | 114 |
| 3 | `feef609` | | | | | 127 |
| 4 | `feef609` | | | | | 120 |
| 4 | That with the changes up to `85a5f70` | | | | | 107 |
| 5 | Before the new price | 139 | 184 | 97 | 124 | 133 |
| 5 | With it | 153 | 179 | 93 | 112 | 116 |
| 6 | Before the new price | | 161 | | | |
| 7 | Before the new price | | | 92 | 113 | 123 |
| 7 | With it | | | 80 | 109 | 112 |
| 8 | Before the new price, after 300 dashboards | | | | | 119 |
| 8 | With it | | | | | 105 |

Run 6 looked into the short ranges of run 5. Nearly all of the difference was the kernel clearing new pages for the growing cache.

With 200 series `feef609` took 110% for an hour, and 108 and 99% for a day, on three pinned nodes. On six nodes with 8 days of history it took 101% for a day.
