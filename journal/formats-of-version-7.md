# The stored format and the log of version 7

**Stands.** One design for charts and writes together. Each part has an entry of its own, with its numbers.

## The problem

Cost follows how the data is cut, and not what was asked for. A chart pays for each week of each series as a piece, a file and a share of its budget. A device's line stores its timestamp once for each field, and a live week rewrites each point nearly seven times.
Both need new bytes on disk. A cluster should rewrite its history once, so they are designed together.

## The rules

| Part | Rule |
|---|---|
| Spans | A **span** is 1, 4, 16 or 64 windows, aligned to its length. A slice lies within one span, and its holders follow from its group and that span alone. Neighbouring spans of one length take opposite sides |
| | A new window is born on the holders of its span of four, so sharing holders moves no new data |
| | A series' runs merge into the longest span that has been over for twice its length, lasts under an eighth of the series' retention, and leaves a run of bounded size. So sparse series reach 64 windows, and dense ones stop at 4 or 1 |
| Plans | A query pays for a piece, which is the neighbouring runs that one node reads, and only a few bytes for each further run. That holds whether or not the runs have been merged yet |
| Merges | Within a window, runs merge when a [period](merges-by-the-clock.md) has passed. A merge is a pure function of its inputs, so each holder makes its own copy. The leader lists the checksum that enough holders report, and any other holder copies the file. Tiers are dear, so a merge with tiers is made once and sent |
| Clocks | A leaf's times are either its own, or rows of a column of times that the file stores once. The writer finds that from the times alone, so the file knows nothing of devices, and a run that is copied out of it stands alone |
| Summaries | A summary carries its points' times, since a long chart does not read the clock |
| Rows | The log has a device's fields once, and its lines as rows of values. An entry's meaning depends only on the replicated state at its index |
| Checkpoints | Points that the log still has are not written again |
| Levels | A file of levels covers a list of slices. Such files merge by size, and lose their fine steps with age |

Three invariants of [storage.md](../docs/internals/storage.md) stay: one point at each time, no file read while applying the log, and no file counts until an entry lists it. Summaries still change only a chart's cost.

## Numbers and names

Everything below is read always, and written only at cluster version 7. Until then a node can go back to 0.6.1, so that includes its own log and checkpoints.

| Thing | In version 7 |
|---|---|
| Slice file | One new version, 4, for clocks, differences of higher order, links and arcs |
| A listed slice | Gains its span's length and its format as last fields. Zero means what it did in every older entry, manifest and backup |
| Older slices | Are rewritten by the merges that already rewrite old formats, latest first, and in the same merge as their span if that is due. An offloaded slice is fetched for a span, but never for its format alone |
| Entries | New last fields, and no new kind |
| Write batch | One new version, 7, which lists the fields of its lines once. A `Write` may have coded rows |
| State, manifests, backups | New keys and last fields. A backup that has any of this is refused by a cluster at version 6 |
| Log segments | May be reused, with a salt in each checksum |

Stale markers and text are series like any other, so spans and clocks carry them unchanged. Spared values and the metadata of fields lie in the state and the topology, which merges do not touch.

## Options that lost on paper

| Option | Why not |
|---|---|
| Longer windows by default | `--slice 364d` made twenty-year charts 18 times cheaper, but a dense series would then lie on one node for a year, retention would free disk a year late, and existing clusters could not get there |
| A slice for each device, with its fields as columns | A field that is missing once would need a second layout, and every reader would need to know of devices. Sharing by leaf keeps one reader, and falls back for just that leaf |
| Every summary by row | The estimate is 1.9 bytes a point for lines. But 90 days of a jittered clock at 1 Hz are 24 MB, and a chart of one sensor reads 0.9 MB today. It would have to read that clock, or 1,500 scattered leaves of it |
| Holders that follow a span's age, with no merge | Each step would copy all history, and leave as many files |
| An entropy coder; erasure coding | Measured before: 7 to 14% of the disk for charts that cost two to three times as much; no margin when a zone is lost |

## What building it changed

| We had planned | What we found |
|---|---|
| Merges each hour and half day | Live dashboards paid for the runs, so the periods are a quarter of the window and fifths of that |
| Every merge on each holder | Three builds of a tier cost more than sending one |
| Summaries by row wherever the chart reads the clock | None was built. So lines take 2.9 bytes a point with their tiers, and the aim was 2.0 |
| Rows coded against the device's last one | A named [reference](coded-rows.md) needs no chain. Live rows whose fields have their own times stay plain, as dashboards paid for their coding |
| A flag for runs that have a float | Not built, so [an integer can still need the store](bugs/integer_needs_offload_store.md) |
