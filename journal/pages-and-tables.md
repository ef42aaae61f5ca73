# A page is the same request with one more selector

This decision stands.

## The problem

The daily ten-minute report of 40,000 series needed 272 MiB, and no command divided it. Arrow answers had a list in each cell, so a notebook needed an explode and a pivot.

## Pages

Only the last option was built.

| Option | Outcome |
|---|---|
| The node streams the whole report | A 200 would no longer be a whole answer, and one request would hold a node for minutes |
| Divide the range | It changes a `time_weighted_mean`, whose lines end with the range, and every chart. Kept only for one long series with plain functions |
| List the series, and name some in each request | Named series come even if empty, a group may have more than the 20,000 that a request can name, and formulas' series cannot be named |
| **Narrow every selector by lists of a label's values** | The gateway is unchanged, and it suits charts, aggregates, states, groups and formulas alike |

The client learns a page's size from the `needed_bytes` of refusals. Its first version looked up names over all time and all types, which gave a wide table empty columns for each field of text.

Three nodes and the command shared three cores with a simulation. Each ran once, so these are only sizes. The report has 5.76 million rows of `mean`, `min` and `max`.

| Output | Took | The command's CPU |
|---|---|---|
| Flat CSV, 611 MB | 5.4 s | 2.0 s |
| Flat Arrow, 497 MB | 6.5 s | 3.6 s |
| JSON, 462 MB | 4.5 s | 3.6 s |
| The command's own CSV, which decodes JSON | 21 s | 20 s |
| Flat CSV of one series, in one page | 0.15 s | |
| One series in 7.8 million windows | 3.9 s | 1.3 s |

So nodes write the flat tables, and the client only joins their bytes.

## Text in CSV

An apostrophe before a formula cannot be told from one that belongs to the text, and leaves `007` to become 7. Tables therefore quote as exports do. LibreOffice then still made a boolean of `TRUE`, so such words get quotes too.
A spreadsheet that expects semicolons begins a cell inside `a;=1`, so that semicolon is escaped.

## InfluxDB's DataFrameClient

It failed past 10,000 rows because a raw `SELECT` was read as a chart of that many points. Longer ones now go by a fold: 950,400 rows took 3 s in the client, and 1.64 million are over the budget.

With `chunked=True` it fails on any JSON, and against InfluxDB 1.6 on any MessagePack of more than one chunk. It gets one chunk of MessagePack. Its other requests keep JSON.
