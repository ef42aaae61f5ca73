# The full notes of releases 0.1.0 to 0.6.1

History. These notes are as each release published them, and much in them no longer holds, above all the steps for rolling between those releases.
The [changelog](../CHANGELOG.md) has the steps that hold today.

## 0.6.1

This release only fixes bugs, some of which lost confirmed points. [journal/bugs](bugs/README.md) has each one, and the README has [those that are still open](../README.md#known-issues).

### Upgrading

From 0.6.0 or 0.5.0, upgrade [one node at a time](../docs/reference/operations.md#upgrading), and remove no node until all are upgraded. Stored data and backups open unchanged.
Some fixes begin once the cluster's version has risen to 6. Upgrade the commands and the Go client too.

| Change | What to do |
|---|---|
| While a member runs 0.6.0, `admin place-by` is refused, and no device changes groups | Upgrade that member |
| `standby promote` exits with 1 if it leaves anything behind, also when the store is lost. The cluster is promoted all the same | Have scripts accept that, or pass `--now`. Over HTTP, read `left_behind` |
| A standby whose backup has left the store waits for a later one | To take it back, run `standby follow --overwrite` |
| A first backup to a place that contains the offload store is refused, and so is offloading to a place that contains backups | Choose a place beside it |
| A prune reads the files that its oldest kept backup has gained. The first backup reads all that it shares, and each later one what the last has uploaded | Allow for that time and traffic |
| A cluster cannot become a standby while one of its nodes runs 0.6.0 | Upgrade that node |
| Until its upgrade is complete, a standby takes no other source, and goes back to no earlier backup | Complete the upgrade first. Do not give the order through a node of 0.6.0 |
| A restore is refused if merging its retention rules with the cluster's would change what yours mean, or if a shorter suspended rule may be an earlier backup's. So is a `--resume` that would pass a rule in force | Delete the rule that the error names, and set it again afterwards |
| A delete or a prune gets 400 for `"dry_run": null` | Leave the field out |
| Where a rule expires points, `admin rename` needs its machine's clock within five minutes of the node's | Set the one that is wrong |
| `&`, `\|` and `^` refuse a mask that spans over 53 bits | To clear bits, use a negative mask |
| A merged `integral` or `time_weighted_mean` is refused unless its series report side by side. So is one of a device whose tag changes, and of devices that report at random times of their own, or in an even ring with no outage | Use the subquery or the `each` that the error shows |
| A merged `increase` adds each series' own rises. A counter whose tag changes back and forth is two series, and each rises across its own pauses | Keep changing tags off counters |
| Bins have decimal edges: with a width of 0.1, a reading of 5.6 is in bin 56 | During the upgrade, ask an upgraded node |
| On the page, a sensor feeds a formula or a curve for about five of its periods. A plain duration in Hold spares text and modes. The API has this as a formula's `holds` | For no limit, write `none` |
| InfluxQL's CSV puts text that could be a formula in quotes of its own, in place of an apostrophe. CSV also quotes words such as `None` and `true` | Take those quotes off when you read it |
| `import` stores a word among numbers as that field's text. InfluxDB's CSV goes to the series that it declares | Delete what such files stored before, and import them again |
| A request that takes a body and states no length gets 411 | Send `Content-Length` |
| The operator's commands follow no redirect | Give them a node's own URL |
| A Go client with a proxy, or with a transport that is not an `*http.Transport`, finds no gateways | List them in `URLs` |
| The patterns of a request's formulas share the 16 MiB of its selectors. A pattern on text that needs longer than the `timeout` gets 422 | |
| A chart or an aggregate of stored series counts what it moves between nodes, and is not answered past its 64 MiB. Where its points lie apart, it waits for the seal or the move | Look for `X-Shardline-Moved-Bytes` near that, and ask for fewer series |
| A node whose index keeps it past its `--memory` exits as it starts, with its data unharmed | First raise `--memory` on any node that already takes more |
| `import --replace` stops if stored points lie in a long [gap](../docs/reference/corrections.md) of the file | To erase across it, pass `--across-gaps` |
| `import` stops at CSV of InfluxDB's shell whose series list different tags | If no value has a comma, pass `--skip-tag-check` |
| `import` refuses a series that has only marks such as `None` or `-`, and empty strings in Flux's `_value` | Pass `--marks text` or `--marks empty` |
| `import` refuses tags that differ only in the blanks around them (in a workbook, also within them), and makes no numbers of Parquet strings such as `007` unasked | Say what such a column is, as the error shows |
| `import` stops at a table anywhere below a folder such as `run=7`, and at a workbook with a second sheet that may hold data | Pass `--label run=7` or `--skip-tag-check`, and `--sheet` |
| `import` refuses a layout that spells out an offset, such as `+01:00`, or has a field twice. It also refuses a named zone that a title may contradict | Write `-07:00`, and pass `--timezone` |
| `import` stops at repeated headings whose names are in doubt, as they can be in a sound file. It also stops at one heading over numbers and over words, even a status as a code and as a word | Pass the draft of `--print-mapping`. A mapping that 0.6.0 printed keeps the old names |
| Under two rows of headings, `import` gives text under a repeated heading its caption: `T1 state`, not `state` or `T1` | To keep the old names, use a mapping that 0.6.0 printed |
| `import` stops at a tag of InfluxDB with blanks around it, unless the file pads other cells too | Give the column `"verbatim": true` or `false` in a mapping |
| `import` numbers a column of words that repeats the heading of an empty one, as in `status (column 5)`. Under captions, a column whose numbers begin after 500 rows is `T1 wind`, not `wind` | To keep the old names, use a mapping that 0.6.0 printed |
| `import` stores the strings of line protocol, whatever a node's `--strings` says | |
| Time zones follow IANA's release 2026f, in `import` too. `WET`, `EET` and other names that are no city's may have other offsets for old dates | Name a city. During the upgrade, ask an upgraded node |
| A change gets 400 for a parameter or a field that its route does not know. A collector's own parameters on a post are still ignored | Take it out, or put it where the error says |
| An override of the control group suspends retention, and says so. On a standby, the promotion does. A rule that is set while others are suspended waits with them | Check the rules, and run `admin retention --resume` |
| A running copy of a cluster warns its offload store's owner once more | The owner may need `--take-over` again |
| A node ignores SIGHUP. The nodes of `up` are no longer in its process group | Stop them, or `up`, with SIGTERM |
| During the upgrade, behind a balancer, the page may say that a node runs an earlier release | Load it again |
| An inexact integer in a bulk write refuses only its point | Expect `refused_points` in place of `bad_request` |

### Faults that may have touched your data

| Fault | How to check, and what to do |
|---|---|
| **Removing nodes lost the points of a seal, import, replacement or restore that was open meanwhile** | `status` shows files short of copies, and queries of them get 503. Import or restore them again |
| **A prune could drop the last good backup** if a later one was damaged, and later backups shared an empty file | Run `backup verify`, and `backup --recheck` if it names a file |
| **Calling off a move to another offload store could leave points only there** | Keep that store while `status` names lost objects, or restore those points |
| **A delete over HTTP ignored `dry_run`, `start` and `end` in its URL.** A restore ignored `"dry_run": true`, and `null` passed for false | Look in the audit trail for deletes that were meant as dry runs |
| An override from an old disk could expire points by a rule that had been deleted. A move of devices could drop old points while several clocks were ahead | Count old points, and restore from a backup |
| **A rule that was set after a restore, and before `--resume`, expired series that a suspended rule exempted.** A second restore could drop your own rules | Check `admin retention`, count old points, and restore from a backup |
| **A restore could put your exemption behind a shorter rule**, so that `--resume` expired its series | Check the order in `admin retention`, count old points, and restore from a backup |
| A lone node could serve without the last entry of its log, if files inside `log` had been deleted | Have senders send that time again |
| A backup could share a file that had changed in the store during the last one | Run `backup verify`, and `backup --recheck` if it names a file |
| A rename could bring back points that an interrupted replacement had erased, or that a rule had expired during its step | Delete them again |
| A copy of a cluster could fail to warn its offload store's owner | Look for lost objects in the copy's `status` |
| A bulk write just as a restore began could make later backups fail | Run `backup verify` |
| `prune --backup` could drop a good backup in favour of one with a changed file | Run `backup --recheck` once |
| `prune --backup` of another cluster's backup could also delete a newer one of that cluster, whose catalogue had been emptied. So could any prune by a copy of that cluster | If clusters share a store, run `backup verify` for each |
| Overlapping backups could be listed out of order | Those that are stored keep their order. Compare their times in `backup list` |
| **`standby follow` erased writes** that raced it, or came after it was cut off or overtaken by a promotion | Have senders send that time again |
| **A standby could go back to an earlier backup**, with its deleted points and revoked tokens. A promotion could skip the latest revocations and IDs of deletes, or stop at a damaged backup | On a promoted cluster, see which backup `shardline standby` names, and check `token list` |
| A promotion could miss the backups of a source that had moved, or keep those of a cluster that was followed by mistake | Compare what `shardline standby` names with `backup list` |
| A promotion that an override freed could keep half a round, and exit 0 | Compare its counts with a restore of that backup |
| A delete could succeed and erase nothing, if its ID was known from before an override or `standby follow --overwrite` | Count it without `--yes`, and send it with a new ID |
| A standby could lack points under a rule for a bucket, or be changed by a restore, delete or replacement that was running | Follow with a new cluster |
| **`import --replace` of a file with one cut or mistyped time erased the series' earlier history** | Look for a lone point years too early, and restore from a backup |
| **A replacement that the client repeated erased what was written between its tries** | Send late points again if a node or a link failed during one |
| A replacement with `unchanged_since` could bring back points that had expired before retention was relaxed | Delete them again |
| A write that was given up could undo a delete or a replacement, after its device had moved or its node was paused | Repeat the delete without `--yes`. It should count nothing |
| Posts whose senders do not wait were dropped for deletes of other points, for failed or repeated deletes, and for refused replacements | See `shardline_outbox_writes_total{outcome="deleted"}` |
| Such posts were lost uncounted behind others on their connection, or when large. A node that was starting or had a failed disk dropped or refused text | Look for gaps around restarts, outages and crowded times |
| A post with no length got 204, and stored nothing | Look for devices that speak HTTP/1.0 and have no points |
| A line with a tab before its first field could go to another series | Look for names that begin with a tab, and rename them |
| Under a held upgrade from 0.5.0, a restore stored integers as floats | Delete those series, and restore them again |
| A rename into a bucket with shorter retention could stop halfway | Look for points under both names |
| `import` dropped or changed text, and some columns of InfluxDB's CSV, with exit 0. Strings changed in exports that another program had saved again | Import the original files again |
| `import` dropped a series that had only `None` in a file, merged tags that differed in blanks, or misread a declared layout or one with a literal offset | Delete what such files stored, and import them again |
| **`import` could put two devices in one series**: those of partitioned folders, of an export that was saved again with tabs, bars or its time first, or of repeated headings during an outage. `--replace` could then erase one | Compare the file's devices with the stored ones. Look for `power` beside `T1 power` |
| `import` passed over a sheet that had only text, folded the white space in a workbook's text, and dropped the strings of line protocol under `--strings skip` | Import those files again, workbooks with `--replace` |
| `import` let a zone's name overrule `UTC`, "no DST" or `ignore_dst=1` beside it, and `--timezone` a column of `EST` and `EDT` | Such points are an hour or two off. Delete them, and import them again |
| `import --timezone` stored points an hour off in zones whose rules changed in 2026, such as Vancouver, Edmonton and Casablanca | Delete and import them again. Calendar windows there were off too |

### Faults that may have touched your answers

Ask again for any such result that you have kept.

- A merged `increase` counted the step from one counter to another. A merged `integral` could count one device twice, as when its tag rotates, or join two.
- A reading on an edge could fall in the bin below, unless the width was whole or a power of two.
- A field's text could give an empty answer after its numbers were gone, or beside a formula. A wide table with `type=all` lacked the numbers of a field that also had text. It now has columns such as `mode_count_text`.
- InfluxQL gave wrong rows for text in subqueries and for `=~ /.*/`. It also differed from InfluxDB on integers over 2^53, wide masks, `mode` of text, `% 0` and the order of `SHOW SERIES`.
- A snapshot token, or an export, could lack points near a retention cut-off after a device had moved back.
- During an upgrade from 0.5.0, `type=text` could bring series of numbers.
- InfluxQL left out series that were written with the tag `_rp=autogen`.
- `--timezone Local` cut all days at today's offset, if `TZ` was a file's path.
- The page drew a formula while its condition was false, and across a dead sensor. It left out text without a word where the selector also matched numbers, in States too.

### Security

- A token of a key that the identity provider had withdrawn passed after a quiet spell. Check `token list` and the audit trail for what it may have made.
- A paused node of a standby could bring back a revoked token or a deleted board after the promotion. Check `token list` on promoted clusters.
- The Go client could send its token to the new owner of a gateway's address, and the operator's commands to a redirect's target. Change tokens that may have gone there.
- A device's text or label could run as a formula in a spreadsheet. Make CSV files again if you do not trust their senders.
- A reader could take a node past `--memory` with boards, patterns or strings, keep its cores busy after leaving, or fill the room for boards.

### Service

- A directory that hangs blocks no promotion or later backup. A hung offload store holds up no live write or seal. One unreadable object stops no later backup, restore or standby.
- `status` shows offloaded objects that are emptied, cut or changed. If you offload, run it after the upgrade, while your backups still have those points.
- Dead objects leave a full offload store, `admin offload --take-over` needs no former store, and a proxy's own 403 is tried again.
- Writes, seals and repairs go round a full disk. A slice with one copy left is copied at once, and damage that a copy meets is reported.
- Nodes of a standby no longer panic while groups split, and an outage of the identity provider locks out no known key.
- A long replacement outlasts another node's restart, and a query the move of its replicas. A backlog after an outage is no longer taken for a flood.
- A leader that is cut off from the holders of a window fails no late write or delete.
- `import`, `admin rename` and the Go client divide a bulk request that gets 413.
- `states` and held values of text get no 422 for the strings that lie before the range.
- Given several `--url`s, the operator's reads, `token revoke`, `drain`, `undrain` and `remove` outlast a failed node.
- In a flood, the writes that are stored take about a second, and the others get 503 at once. A flood under many names holds up no other address.
- A leader on a lossy or half-cut link gives way, and logs that it is unfit to lead. A node outlasts a hangup, and logs why it ends.
- `admin remove` waits for no hung offload store, and using many other stores costs no cluster its own.
- On hosts that use BBR, connections between nodes use CUBIC or Reno, since they stayed slow long after a thin link was mended. Until all nodes are upgraded, such a link can still fail a write. A leader that is starved of CPU gives way.
- A hung offload store stops no repair, and a request finds a new leader sooner. A node on the disk that it had alone fails no first request, if a seed answers within 2 s.
- Small posts of a backfill wait up to 25 ms to share a sync. A query that times out in a paused gateway gets `unavailable`, with its ranges.
- A node may restart as soon as an override has ended. A label with U+FFFD fails no paged report.
- A float series with no point left becomes an integer when integers follow. A cluster that follows its former standby gets all of that one's audit events.
- No node of a cell stores a whole series that skips windows.
- A drained node that is down blocks neither `admin offload` nor a backup. A restore whose node fails just before it answers is not refused as "not empty".
- A retention rule that was taken back just after a fault refuses no more points.

## 0.6.0

This release ends the known losses and wrong answers, and brings a cluster back from a power cut with no operator. It adds a cheaper write path, cells, history in an object store, formulas and named tokens. [journal/bugs](bugs/README.md) has each bug.

### Upgrading

From 0.5.0, upgrade [one node at a time](../docs/reference/operations.md#upgrading). From any earlier release, stop all nodes, and read the steps of the releases in between. Stored data and backups open unchanged.
Most of what is new begins once the cluster's version has risen to 5.

| Operators | What to do |
|---|---|
| A cluster below version 4 no longer rolls, even if it runs 0.5.0 under a hold | Release the hold first, or stop all nodes |
| A node whose `--seed` names no other node counts as alone | In a cluster of several, give every node a seed that is another node **before the upgrade**. The first node, and any after an override, refuses to start without one |
| A cluster of one node admits no others unless its seeds name them | To grow it, first restart it with the new nodes in `--seed`. `up` does that itself |
| The only survivor of an override waits for its lost seeds after a restart | Take them out of `--seed` |
| When all seeds move to new addresses, other nodes no longer follow by themselves | Give them the new seeds too. Seeds that are names need no change |
| `status` may give a node's state as `silent`, and exits with 1 while anything has too many copies in one failure domain | |
| The control group grows to five voters | With three or four nodes, add two with `--voter-only` on other machines |
| A dead node's slices wait 15 minutes for it, unless `--dead-after` is given | Pass `--dead-after 30s` for the former pace |
| A start reads only the slices that have changed, and the scrub finds other damage | The first start after the upgrade still reads all |
| After clocks that were ahead, retention no longer follows them back, and writes to expired times get 503 | Run `admin retention --reset` |
| `slices/` also has `.manifest` and `.state` files, which `shardline_slice_files` and `shardline_slice_bytes` count | |
| An S3 server must honour `If-None-Match: *` on PUT, and a directory for backups must allow hard links | Other stores can only be restored from |
| `backup prune --keep` and `--keep-within` drop only the asked cluster's backups | Prune on each cluster that shares a store, and upgrade them all. Drop a former cluster's backups with `--backup` |
| A prune deletes no file that an earlier release uploaded until you say that none of its backups is missing from `backup list` | Once the version has risen, run `backup prune --unlisted --yes` once for each store |
| A prune no longer waits for another cluster's restore, which then fails and says so | |
| While a live member runs 0.5.0, only such a node makes backups and prunes | Let the command reach the members' HTTP addresses, or give it that node |
| A cluster or a store that was put back to an earlier state, as by an override, may be refused its backups | Run `backup --take-over` once |
| `shardline_admission_*{requests="writes"}` are gone | Use `shardline_writes_waiting` |
| A cluster of 192 nodes or more that was made without `--groups` splits its groups again, up to 1,024, which rewrites its slices. `X-Shardline-Snapshot` may then have 7 KB | Give a proxy larger buffers for headers |
| From 200 nodes on, the five control voters pass on their replicas and slices. Above 250, a node that is cut off fails `/health` later: after 11 s on 1,000 nodes, not 7 | See [large clusters](../docs/internals/large-clusters.md) |

| Users and programs | What to do |
|---|---|
| A `SELECT` that compares text with a name that is no tag of the measurement is an error, as it may be a skipped string | If it means an absent tag, write `"name"::tag` |
| Series that are first written as integers after the upgrade divide as integers in `WHERE` | To keep the fraction, write `k::float / 2` |
| An `integral` or a merged `time_weighted_mean` over series that fill each other's pauses, but are not one line, is an error | Reduce each device to one series first, as the message says |
| A live post waits about 20 ms longer, as the tick is now 96 ms. A write's `Retry-After` is always 1 s | |
| A write's 503 takes at least 100 ms, so that the node sees whether its sender has left | |
| InfluxDB's CSV, and exports that were saved again, are imported to their own series and not to those named for the file | To keep the old series, pass the same `--tag-column`s, or edit a mapping |
| A table headed `series,time,value` or `name,...,time,value`, with no mark of an export, needs a flag. So does an offset in hours under a heading such as `tz`, and a row with a time above the headings | Follow the message |
| InfluxDB's CSV with a column of text that may be a tag, a partition's folder such as `turbine=T1`, and a label of `NA` stop an import. A row that contradicts `--label`, `--measurement` or `--db` is refused | Follow the message |
| A node of 0.5.0 refuses Arrow's column `type` | Import files with integer columns, and use `Points.Integer`, once all nodes are upgraded. Import a new Arrow export with the new program |
| Once the cluster's version has risen, string fields are stored and no longer refused | To drop them, start the nodes with `--strings skip` |
| `import` stores columns of words, also those with the role `text` in a saved mapping, and stops at one that is not UTF-8. Those columns need the upgrade to be complete | Pass `--skip-column` or `--encoding`, or give the role `aside` |
| A CSV or Parquet export that has integers or text gains the columns `type` and `text` | Read columns by name |
| Once text is stored, `/api/v1/series`, `/export` and `/aggregate` (with only count, first and last) bring it too. The Go client of 0.5.0 fails on such an export or aggregate | Say `type=number`, or build with the new client, which brings only numbers unless asked |
| influxdb-python's `InfluxDBClient.query(chunked=True)` returns one result and no generator, as it does from InfluxDB | To iterate over chunks, give the client `headers={"Accept": "application/json"}` |
| A request for a chart, an aggregate or an export that prefers `text/csv` gets CSV | |
| In a cluster of over 64 nodes, the Go client and the commands send their reads to gateways that the cluster names | To keep to your own URLs, set `Config.OnlyURLs`, or pass `--only-urls` |
| On the page, `2010` is a year and `20240301` a day. Other numbers of 6 to 17 digits are refused | Write such times in RFC 3339 |

### New

- [Cells](../docs/reference/cells.md): `--place-by LABEL` keeps a farm's devices on few nodes. `admin place-by` changes that while the cluster serves, and can call a change off.
- [`standby follow`](../docs/reference/standby.md) has a cluster at a second site copy each backup of another, with deletes, corrections and retention, and chart the latest. `standby promote` makes it take writes.
- [`admin offload`](../docs/reference/offload.md) keeps old windows once in S3 or a directory, and not three times on the nodes. Charts of half a year or more on the grid need no read of the store.
- The grid has levels for steps of up to 16 days, and 200 series over 20 years fit the budget there.
- [Formulas](../docs/reference/formulas.md) as items of `series`, `POST /api/v1/states`, and `interpolate` and `bins` in aggregates. InfluxQL has `previous(field)`, `&`, `|` and `^`.
- String fields are stored as [text](../docs/reference/text.md), from line protocol, Arrow and `import`. CSV and Parquet exports keep a series' type.
- The [page](../docs/reference/page.md) saves and shares boards, with variables and a tree of sites. It draws timelines of states, formulas, power curves and a fleet's band.
- The demo simulates two wind farms, with modes, alarms and masts, and other fields than before. A new [manual](../docs/README.md) does an operator's jobs on it.
- [Named tokens](../docs/reference/access.md) with scopes, single sign-on by OpenID Connect, and `shardline audit`. The cluster's secret [changes with no stop](../docs/reference/access.md).
- [Corrections](../docs/reference/corrections.md): `import --replace` leaves no hole, and `admin rename` renames a sensor or moves a turbine.
- [Plain tables](../docs/reference/export.md#tables) as CSV and Arrow, from a URL or with `--flat` and `--wide`. The commands and the Go client page through a report of any size at one snapshot.
- A `SELECT` with no function reads about 1.5 million points, and not 10,000 a series.
- `import --print-mapping` prints how a table is read. Edit that and pass it to `--mapping`, and nothing is guessed. `--name-column` names series by a column.
- An Arrow export keeps integer types, in a column `type`. The API adds it with `?types=true`.
- `/query` answers `Accept: text/csv` with InfluxDB's CSV.
- `node --voter-only`, `up --voters`, `admin retention --reset` and `backup --take-over`.
- Aggregates have `increase`, `median` and percentiles, and `each` gives a fleet's band. A day's median of 40,000 ten-minute series fits one request, as does InfluxQL's `sum` of a counter's `non_negative_difference`.
- A subquery may have an `ORDER BY time` of its own.
- `shardline states` is new. `query`, `aggregate` and `export` take `--expr`, and `aggregate` takes `--held` and `--bins-of`.

### Recovery

- On five machines or more, service returns within seconds after a power cut or restarts, while one of them stays off. Three nodes outlast a restart beside a dead one.
- After an override, a group confirms nothing until it has a second voter, if the cluster has another node.
- A node that is told to stop first hands over its leads and its clients.
- A restart no longer reads the disk, and repair runs from many nodes to many.
- A chart or aggregate that is refused for its very many slices no longer takes the node far past `--memory` first.
- A returning zone is ready only once all is spread again. `status` names dead nodes when the control group is down.

### No more losses

- A write whose sender closes without waiting is stored through overloads and outages. Any that is shed is counted in `shardline_outbox_writes_total`, and logged.
- On Linux, a sender that posts several writes on one connection and closes without reading has all stored that reached the node.
- A known series' late point never gets `no_room`. The runs of slices older than 92 days lie in manifest files, and no longer fill the index.
- An override's heir on an old disk finds the slices that were merged since.
- A disk from when a node was alone never serves in a cluster that has grown. A copy of a cluster elsewhere never captures or ends a node of the original.
- Backups are kept in numbered catalogues that no listing, copy or prune can spoil. Keys that may not delete, and buckets that lock or never replace an object, work.

### No more wrong answers

- `integral` and a group's `time_weighted_mean` no longer count time twice when a tag of one device changes back and forth, or names the gateway that relayed each point.
- A condition on a skipped string is an error. A field that was only written as an integer keeps that type.
- An expired time cannot be written again when clocks go back. A new retention rule takes all points that were due when it was set.
- An `unavailable` error lists the ranges that it did not check, as `unchecked`. While the control group is down, that of a query with a `snapshot` names all that it asked for.
- The page draws no false spike or outage, keeps one quantity on one axis, and picks the line that is clicked.
- An export that pandas, polars or DuckDB has saved again keeps its names and labels on import, and InfluxDB's CSV its tags. Import takes no idle zeros for devices, and no station's name for a zone.
- A query from a half-closed connection is answered, and `/ping?verbose=true` answers 200.
- A write that a node read just as it was paused no longer undoes a later delete. Nor does one that a TLS close or another request followed during the pause. If a node cannot tell whether a write came before a delete of its points, it refuses the write.

### Under load

- Writes wait in a bounded line, so a fleet catches up after a pause whatever it does with `Retry-After`. Slow, uneven or thin links and slow syncs get no light load refused.
- A large fleet with TLS keeps within `--memory`, also while it connects or is refused. Three nodes with 4 GiB in all hold a million live series.
- The writes of a tick are joined, small ones are read in rounds, and heads keep a device's points as rows.
- A round of a query goes to the fewest nodes, in the gateway's own failure domain where it can. Replicas keep the grid's lines, and a seal costs those no second round.
- Short charts go ahead of long ones, ticks, seals and merges. Cold charts share and join their reads.
- A shuffled backfill costs little more than an ordered one. A node that is short of memory seals less often.
- A flood of queries through many gateways is nearly all refused early. A burst that will soon be worked off waits instead.
- Queries are refused only when more is asked than gets done. Without TLS, that refusal closes its connection. A `slow query` line says where the time went.
- A chart or an aggregate copies single runs and no whole files. A query at an earlier snapshot, a refresh, and a query that a seal overtakes read sealed points where they lie.
- Huge values that cancel no longer take a chart past its budget. Regular expressions that are far too slow are refused after about a quarter of the timeout.
- Merges leave a disk's spare space to live writes. Each new series is priced by what it takes, also after one that has no room.
- A chart may have any number of gaps, if the budget has room for as many as it could have.
- Side files of sparse series take half the disk.

## 0.5.0

This release only fixes bugs. [journal/bugs](bugs/README.md) has each one, and the README has [those that are still open](../README.md#known-issues).

### Upgrading from 0.4.0 or 0.3.0

Upgrade [one node at a time](../docs/reference/operations.md#upgrading). Stored data opens unchanged, and no point expires. From 0.3.0, read the steps of 0.4.0 too, but for its first: such a rule now waits for you.
Nodes of this release [displace twins](../docs/reference/members.md) among themselves at once. Older processes are kept out only when the cluster's version has risen, so replace no machine during the upgrade.

| Operators | What to do |
|---|---|
| No query is answered while a full restore is unfinished, even one that failed long ago | If `status` shows one, finish it or run `restore --abandon` **before the upgrade** |
| A node reads and syncs all its slices at each start, and is ready only then. A lone node also waits about 2 s | Raise readiness timeouts to the time that one disk takes to read |
| A node that joins or returns is not ready until it has its copies of slices that are short of them, as when one node grows to three | Allow for that time, or probe `/health` |
| If a retention rule names a bucket or `__bucket__`, or comes from 0.3.0 with a pattern, the rules keep what either release would, and `status` says so | Run `admin retention --resume`, which counts first. Until then disks hold more |
| Coming from 0.3.0 with a rule for a bucket, the cluster adds a rule that keeps all series with an `_rp`. It stays if you go back | `--resume` removes it after the upgrade. On 0.3.0, [delete it](../docs/reference/operations.md#upgrading) |
| Older nodes misread some patterns, unless an upgraded node respells them. Under a hold from 0.3.0, a new rule is listed in that spelling | During the upgrade, send deletes, restores and rules to an upgraded node |
| `admin remove` and `admin override` need the remaining nodes on this release | Upgrade those first, and send the command to one of them |
| An override that is interrupted leaves some groups without a leader | Run it again, even if the lost nodes are back. If they are, it exits with 0, lists them as `stayed` and removes none |
| A process that was replaced, or a second one with a member's name or directory, exits with 3 | Have the supervisor not restart it. An old copy of a directory starts only at the member's present address, unless you delete its `runs` |
| The nodes of a working cluster refuse those of a copy of its directories, once all run this release | Make a staging cluster from a backup, not from copied directories |
| A lone node whose `--seed` names other nodes waits for one of them | Take nodes that do not exist out of `--seed` |
| A lone node refuses to start if its log has lost its end | Copy its directory only while it is stopped. Deleting `0-synced` accepts the loss |
| A lone node's retention follows no jump ahead of its clock. At a start it takes an outage of its machine, or outside Linux of its process, of over 2 minutes and 1% of the shortest rule's time for one, so points then expire late | If the log warns and the clock is right, delete all rules and set them again |
| A node also counts as dead if its disk is stuck, or it cannot be called, for `--dead-after` | Check `--advertise` and firewalls |
| `create` refuses a directory that has slices, and `up` refuses ports that are in use | Empty it, or choose other ports |
| Nodes speak only HTTP/1. Over TLS, an answer to HTTP/1.0 is held until it is whole, and gets 400 if it is over 2 GiB | Let proxies speak HTTP/1.1 to them, as with nginx's `proxy_http_version 1.1` |
| A first node with a damaged log rebuilds nothing until a peer says that it has a copy | If its peers are gone for good, give it an empty directory |
| A cluster whose addresses have all changed starts a new line of backups, which prunes count apart | Drop the old line's last backups with `prune --backup` |
| A prune needs answers from most nodes | Run it again once they are back |
| A node keeps at most one client's connection for each 96 KiB of `--memory`, and half as many idle ones | Raise `--memory` if more devices must stay connected |
| A node uses its own S3 credentials only with its own `AWS_ENDPOINT_URL` | Give the command credentials, or set the endpoint on the nodes |
| Rules cannot be set during an unfinished restore. A new rule's patterns may have 64 branches, and all rules 400 | List whole values, which is free |
| Time zones come from the program, and not from the machine | Use IANA names |

| Clients | What to do |
|---|---|
| Patterns are matched exactly as RE2 does. `.*-(1)-.*` picked too much, and a long `(?i)` list too little | Check deletes and rules that used a group around plain text |
| `__bucket__` is an ordinary label | Select a bucket by `_db` and `_rp` |
| A JSON body that is not UTF-8 gets 400 | Encode it as UTF-8 |
| InfluxQL gives an error where it gave a wrong answer: a transformation of a raw field whose group has several values at one time, `top` or `bottom` by a field, `integral` of a subquery's rows that share a time, `::string` and `::unsigned` in `WHERE`, and `tz('Local')` | Add `GROUP BY *`, or see [InfluxQL](../docs/reference/influxql.md) |
| A query may have 8,192 opening parentheses, and 512 levels in `WHERE` | Use a pattern in place of a long list |
| A `time_weighted_mean` by windows, of a group with several series, gets 400 until the cluster's version has risen | Finish the upgrade |
| A delete's ID is never forgotten. After about 65,536 later ones, its repeat gets 400 | Use a new ID for each delete |
| `Retry-After` grows to 10 s while a crowd of writes is being refused | Read the header |
| Late points and new series get 503, and not 400 `no_room`, while merges may make room. Late points also do while the index is an eighth over its limit | Send them again |
| A write whose sender closes the connection before the answer is dropped if it might undo a delete, as also just after a change of leader | Wait for the answer |
| A bulk write ends about a second after its sender leaves | Wait for the answer |
| The 256 MiB limit of a record batch also counts what its views show | Send smaller batches |
| One client may have half of the spool. An answer that cannot be spooled needs a reader of 32 KiB in 5 s | Read answers as they come |
| `"gaps": "auto"` finds an outage among shorter dropouts, so it may list more gaps | Nothing |
| The Go client no longer brings in `time/tzdata` | Import it if your program needs it |

`import` stores a table only once it has accounted for all of it. A doubt stores nothing and names the flag that settles it. These files newly need one.

| File | Flag | Reason |
|---|---|---|
| Rows too short to reach a column of numbers, or trailing delimiters in only some rows | `--ragged-rows` | A row does not say which cell it lacks |
| A tag that is empty in some rows | `--empty-tag` | It may mean the name above |
| Remarks, changed settings or changed comments between the data; tags that look alike; data rows that start with `#` | `--skip-tag-check` | They may name another device |
| A reading whose few values cycle, or change only where the time turns back; varying numbers under headings like `device` or `serial` | `--skip-tag-check` or `--value-column` | Devices look the same |
| Files of one name from several folders | `--measurement` | They would merge |
| `Local time`, unknown words in brackets beside the time, or a zone only in a footer or a title | `--timezone` | They may not mean UTC |
| A second column of times between values, or one that differs in any row | `--time-column` | It may be a sensor's own |
| A column of zones or of zoned times that contradicts the time | `--timezone` or `--skip-column` | One of them is wrong |
| Columns named `min`, `mm`, `millis`, `ms`, `usec` or `nanos` that may or may not be part of the time | `--time-column` for each part, or `--value-column` | They are also values |
| The time of an extreme that comes before its value or leaves its row's interval, or that stands beside plain dates and several values | `--time-column` | It may be another column's own time |
| A column that varies only between a name and `NA` or `-` | `--tag-column` or `--skip-tag-check` | Those may be names too |
| Dotted times with only .00, .25 and .50 | `--time-format` or `--decimal-hours` | Minutes or fractions |
| Dates like `14-May-25` whose days vary no more than their years | `--day-first` | The year may be first |
| Unix times that all read as packed dates, or stand under an unknown remark | `--epoch` | Two readings |
| `1.234` beside decimal commas, or as text in a workbook or Parquet file; `1,234` if the only other proof is a column of codes or of few values | `--decimal` | Only readings in text prove a mark |
| Unix times in 1990 as nanoseconds, or from 2070 on as seconds | `--epoch` | They may be .NET ticks or NTP seconds |
| Rows that look like data above the headings | `--heading-line` | They were left out |
| Varying numbers under `Tz` | `--value-column` or `--time-column` | A torque or a zone |
| A Parquet file whose unnamed index varies as devices do | `--tag-column` or `--skip-tag-check` | They would merge |
| Columns of text that mostly starts with digits | `--skip-column` | They may be garbled values |
| Headings that look like units or a time's format, below another full row | `--heading-line` | Either row may name the series |
| A workbook that was saved without calculating | Recalculate it, or `--skip-column` | Its results may be stale |

These files are read in another way than before, so **delete their old points before you import them again**: a time headed UTC beside a column of offsets; zone names under `MST` in `--time-format`; a layout that ends in a literal `Z` or `UTC`, with `--timezone`;
`seconds since DATE` with `--epoch`; unpadded times headed `HHMMSS`; a fraction of the second in a column such as `nanosec`; zones like `Canada/Eastern`; Parquet's INT96 times with `--timezone`; and UTC in headings like `DateTimeUTC`.

### Fixed

- **Lost writes.** Two processes could run as one member. An old disk of a cluster's first node, or `admin override`, could give a group a second history. A copy was trusted by its name or size. `/ready` and `status` were green too early, and so was `up` for a cluster that grew from one node. An override could pick an old disk's replica. A cut log cost a lone node its checkpoint, and older points whose slices had been rewritten. New nodes were ready before they had the slices. Overridden nodes could go on as a second cluster, and an heir that had been down lost sealed points.
- **Deletes.** Patterns picked the wrong series. Retention read its rules in three ways, and deleted without a count or `--yes`. An upgrade expired points, and so did going back to 0.3.0. A change of retention beside a slow clock opened expired times. A write that had got 503, had failed over, was overdue, or whose sender had left, could undo a later delete. A rule that had timed out could apply after it was taken back. A wrong clock on a lone node or an override's heir expired live points.
- **Backups.** One could be listed as whole though the store lacked files. A rerun of a restore skipped what had been deleted since. An unreadable object, a stalled answer or a stalled disk stopped the tools. A prune could delete the backup that a restore was about to read, or read with a read-only key, and the files of one that listings hid. A copy of a cluster passed for the original in a store. The commands could fail over to another cluster. `restore --match` failed whole for one lost slice.
- **Answers.** A cut Arrow stream read as whole. An expired token got 200. Near the budget, an answer could lack whole series. Groups' weighted means and integrals, and many subqueries, were wrong. The page and InfluxQL's grid samples lost points at a range's ends, and the page joined outages and refused a live series among many that had ended.
- **Writes.** A stray quote swallowed sound lines, and a stalled header got 400. The Go client merged series whose labels were not UTF-8, and stamped lines in the request's precision.
- **Exports.** The Go client resumes after its last point. A CSV export quotes its first and last times, and a Parquet export has a checksum, so `import` notices a cut or a change.
- **Limits.** Patterns, InfluxQL's parser, calendars, headers, connections and slow readers could stall a group or take a node far past `--memory`. So could a backfill in no order. Wide history was refused on an empty index, many new series on a half empty one, history of series that were first written apart was underpriced, and merges could take the index to six times its limit.
- **Budgets.** Late rows, or a token from before a seal, made a query copy whole slices between nodes. Huge values that cancel took a chart past its budget. A 422's advice did not fit with `gaps`, after late rows or on the grid. Many selectors ended as `unavailable`.
- **Overload.** A flood that changed its client name got other addresses refused. Slow links counted as overload. So did slow syncs, and a host that is short of cores. Bulk writes were cut off midway, and so were uploads in long chunks. Stalled bodies took all connections. `admin/seal` hung without a leader, and now answers 503.
- **Recovery.** Removals ended only if no node had died during a move. A full node was never freed. A bad sector kept a node down. A node whose log nobody read was stuck for good. A stalled disk went unnoticed if its replicas were idle, while new slices kept two copies, and a stall of all disks could give up nodes. A long backup failed in a rolling restart. A leader whose link lost large packets kept its leads and its replicas. A node on a thin link kept getting its leads back. A control leader whose own link lost large packets gave up sound nodes. A node in an endless loop never exited. A leader that stuck during a move could keep its lead. A lone node stopped if its joiner died, and the only seed never rejoined from an empty disk. Nodes that lacked a slice which an override had lost were never ready, and the removal of a lost slice's holder never ended. `up` could not reopen a cluster after `admin remove`.

### What the fixes cost

- A restart takes one read of the disk longer: 1.8 s for 2 GiB on an idle node, in one run. It takes 2 s more while a seed is silent. Removing a silent node has every node read its slices.
- `import` takes about half as long again, as it reads most tables once more.
- Each panel of the page makes two more small requests, and each field of a grid sample in InfluxQL one or two more folds.
- A query that meets many late points takes one more round. Large queries and remote writes are parsed in turns, and get 503 if they wait too long.
- When many writes are refused at once, each refusal waits up to 0.6 s, so that senders do not come back in waves.
- A delete logs one more entry in each group, and a write that it overtakes takes one more round trip. With one delete after another, the median write took 22 ms for 17, in one run. A delete takes at least 30 ms, and small posts about a fifth more CPU. Each delete's ID keeps 10 bytes of the index.
- A backfill in no order that nearly fills the index is slow where it used to lose points: 81 s for 7, in one run.
- A lone node takes a checkpoint before it deletes replaced slices, which so stay up to five minutes longer. In a cluster they stay while a replica is down, until it counts as dead.
- A node whose link was too thin may wait up to 10 minutes for its leads. With syncs of a third of a second or more, a flood ends in timeouts and not in refusals.
- An overload of small but costly writes may queue for 1 s more before its first refusal. The control leader exchanges 18 kB with each node every 30 s.
- What a 422 proposes is 6 to 10% fewer series. While queries fail for a lost file, each holder rereads up to 256 MiB in 10 s.
- Patterns that are not lists of values are slower. During an upgrade, selectors are sent to every group.
- [performance.md](runs/release-0.5.0.md#the-published-comparison-with-040) has the main job.

### Stored formats

Slices, side files and write batches are unchanged. A store of backups gains `backups/roll`. A node's directory gains `runs` and `ranked`, and a lone node's `0-synced`, `uptimes/` and `log/0-cut-ahead`. Older releases ignore them. Once the cluster's version is 4, retention rules and writes are logged with new fields, deletes log a bar, checkpoints and backups hold spent IDs, checkpoints may hold nested tables of runs, the topology lists the cluster's last backups, and a catalogue names its line.

## 0.4.0

Charts on the grid now cost their pixels and not their points. One rule handles overload, nodes cache history themselves, and home groups split as a cluster grows.
[performance.md](../docs/performance.md) has the figures.

### Upgrading from 0.3.0

Upgrade [one node at a time](../docs/reference/operations.md#upgrading). Stored data opens at once. The grid, fenced restores, the check of a delete's ID and InfluxQL's new functions begin when the cluster's
version rises. Side files are then built in the background; `shardline status` shows how many are left.

| Operators | What to do |
|---|---|
| A retention rule that names a bucket, such as `{_db="plant/raw"}`, matches that sender's series again, as it did in 0.2.0 | If such a rule is shorter than what 0.3.0 kept those points for, lengthen it **before the version rises** |
| [Side files](../docs/internals/grid.md#where-levels-lie) take about a fifth of the slices' room, and two thirds for sparse sensors. New tiers take up to 9% more | Have that much disk free |
| A leader that still runs 0.3.0 can leave slices on a node that counts as drained. After the upgrade, `admin remove` is refused until other disks really have the node's slices | Remove a node only after the upgrade. In a script, repeat `remove` until it succeeds |
| A node [caches history](../docs/internals/cold-history.md) within `--memory`, and reads past the page cache | If you set `--memory` low to leave room for the page cache, raise it or drop the flag. Alerts on resident memory may need a higher threshold |
| A `GOMEMLIMIT` below `--memory` replaces it | Unset it or raise it. Under 256 MiB a node does not start |
| A cluster with 16 to 170 groups splits them once it has three quarters as many active nodes. Each doubling rewrites all slices, and the next backup uploads them again | Have twice the slices' room free before you add those nodes. `admin upgrade --hold` puts it off. `create --groups` now fixes the number for good |
| A [stuck node](../docs/reference/operations.md#a-stuck-node) gives up its leads, fails `/health`, and exits if it is deadlocked | Run nodes under a supervisor that restarts them, and load `deploy/alerts.yml` again |
| `admin retention` succeeds only once every group applies the change. While one is down it exits with 1, and says that the change is saved | In a script, repeat it until it succeeds |
| Nodes no longer rest when other processes take their cores | Give each node the cores that `--cores` says |
| `restore` and `verify` never guess between several clusters' backups, and first print which one they use | Where clusters share a store, add `--backup ID` |
| `prune` is refused if a backup that would stay is flawed | Mend that one with `backup --recheck`, or drop it with `prune --backup ID` |
| On a bucket with versioning, `prune` reports `hidden_bytes` and frees none. Archived objects count as lost | Add a lifecycle rule that expires old versions, and none that archives the store |
| S3 uploads carry `Content-MD5`, so each file is read twice, and both reads count against `--busy-rate` | Double that rate to keep a busy node's uploads as quick |
| The systemd unit allows `/mnt/backups` | Copy the unit again |
| Without `X-Shardline-Client`, `X-Grafana-User` names the client | Set `send_user_header = true` under `[dataproxy]` in Grafana |
| Slow requests are logged on every route, and refusals in summary. `asks` replaces the log fields `start`, `end`, `items` and `first`; `took` includes sending; `disk_stalled` is `stalled` | Adjust log parsers |
| `shardline_background_seconds_total` replaces `shardline_backup_yielded_seconds_total`. `shardline_admission_limit_seconds` and `_in_flight_seconds` have no label `resource` | Change dashboards that use them |

| Writes, queries and deletes | What to do |
|---|---|
| A small write that its sender has buffered may wait 64 ms for its tick, not 50 | Nothing, unless an alert expects such writes in under 120 ms |
| A query waits at most a sixth of its `timeout` for its turn. One that times out behind others gets `overloaded`, not `unavailable` | Set a longer `timeout` to wait longer. Count `overloaded` in alerts |
| Unless `RetryFor` is set, the Go client returns `overloaded` for a chart or an aggregate within about 3 s | To keep waiting, set `RetryFor: client.DefaultRetryFor` |
| Delete and restore refuse a bound that is `null`, blank, or an integer other than 0 within 10^17 of 0 | Leave out a bound that you do not want. Write times from 1966 to 1973 in RFC 3339 |
| A delete's answer has `start` and `end`, and so has `client.Deleted` | Compare its `Series` and `Points`, not the whole struct |
| Deletes' IDs from 0.3.0 are remembered only in part, and are not in backups. The repeat of a delete that was cut short gets 400 after a restore, or a thousand later deletes | Finish such deletes before you upgrade, or send them with a new ID |
| Errors name nodes by name, not by ID | Match on `code`, not on the message |
| The page draws on the grid | Add `method=lttb` to a link, or press Classic, for the old picks |
| `shardline aggregate --timezone` also cuts the windows, and `--every 1y` is a calendar year | Leave `--timezone` out for windows in UTC, and write `365d` |
| With `chunked=true`, an error in any InfluxQL statement is a 400 for the request | Send statements apart if you use the others' results |
| `SLIMIT` and `SOFFSET` choose series as InfluxDB does. Under `fill(number)`, a field that does not exist is null | Check panels that use them |
| An InfluxQL request may return 4,194,304 sampled points, and a field that would keep half the cores busy for 5 s is refused | Send large statements apart, or ask for the share that the message names |

| Imports | What to do |
|---|---|
| A damaged workbook, a merged value, or a formula that was never calculated stops the import | Recalculate and save, or `--skip-column` |
| A workbook's column of lengths of time is stored, in days | `--skip-column` leaves it out |
| A start and an end in one cell, as in `08:00-09:00`, is refused | Pass `--span-start`, or `--time-format` if the end is an offset |
| A column for each hour of the day is refused, and so are alternating passes of a repeated hour | Give each time a row of its own, or pass `--heading-line`; sort the passes |
| A row of one text amid data, dates that mostly repeat, or a column of integers too long for float64 is refused | `--skip-tag-check`; `--tag-column` or `--skip-column` |
| Our own Parquet and CSV exports restore their series | Pass `--tag-column` to read one as a table. Export again if a label is called `name`, `time` or `value` |
| Parquet whose pages would unpack to far more than the file is refused | Write smaller row groups |
| Twin headings, and device names above repeating sensor names, give other series names | Check the names with `--dry-run` |

### New

- **[The grid](../docs/reference/http-api.md#the-grid)** for `lttb-time` and `m4`, in every interface, with `lttb_grid` and `m4_grid` in InfluxQL. Its picks are [stored in advance](../docs/internals/grid.md), and a live chart holds still. Aggregates on its steps read stored sums.
- **[One rule of admission](../docs/internals/load.md)**, and one budget for background work. `shardline top` shows who is asking.
- **A cache of history** that prefers summaries, with `--cache`. No file is mapped any more.
- **Groups split** as nodes join. Long merges commit in pieces, so no restart waits for one.
- **Fleet totals.** Aggregates take `by`, `timezone`, months and `time_weighted_mean`, and merge where the points lie.
- **[InfluxQL](../docs/reference/influxql.md)** has the functions of Grafana's editor but `holt_winters`, conditions on values, arithmetic, and one subquery. `deploy/grafana` has a data source and a board.
- Replicas compare a hash of their state, in the control group too. Backups hold the IDs of deletes.
- `node --strings skip`, `--s3-addressing`, `--version`, `help`, `"gaps": "step"` and `/api/v1/values`.
- Charts of sparse series and wide dashboards take fewer rounds and calls, above all in new clusters of over 16 nodes. A week of a fast sensor reads 40% fewer bytes, once its tier is built anew.
- From 32 nodes on, requests that mix many devices go by way of [hubs](../docs/internals/large-clusters.md#hubs). A history in no order loads several times faster.
- On 1,000 small nodes a dashboard takes less CPU, as quiet groups pulse slowly. The first chart by a selector after a restart no longer waits for all groups' labels.
- A program that uses the Go client no longer builds Prometheus's packages.
- The history check has a `soak`, and `--wide` for hubs.
- `bench` has the fleets `plant` and `uneven`, `--grid`, `--step`, `--no-retry`, `--clients` and `--panel-series`. The comparisons moved to `experiments/compare`.

### Slower

- With everything in memory, an `lttb` chart of a month or more takes up to a tenth more CPU, and more than that soon after a start. Charts on the grid take far less.
- A backfill in small requests takes less CPU, but up to 80% longer. Keep a few hundred in flight, or send about 10,000 points a request.
- A delete with an ID takes about twice as long, and one that touches every file frees its space over several minutes.

### Fixed

- A backfill could deadlock a group for good, and the cluster did not notice.
- A change of retention could report success before it applied, so that the next write got `too_old`.
- Writes were refused as `overloaded` while others waited for a group with no leader. A read from just before a large seal held up its group's writes for seconds.
- A slow move could leave slices only on their former holders. Charts then failed, and removing those nodes lost the slices. Such slices are now found again.
- A restore could bring deleted points back if one of its nodes was cut off, or if the node that ran it died. A restore forgot the IDs of deletes, miscounted, and could take another cluster's backup.
- A delete that got 400 for a reused ID still erased series, and a bound in seconds took all history. Remembered deletes filled the index, and small ones the disk.
- `prune` could drop the last good backup, or every data file after one odd answer from S3, and could not free a full store. Commands now wait out a store that asks them to slow down.
- From 256 connections on, a CRLF after a request's body lost the next write.
- The Go client panicked when it refreshed a malformed answer that repeats a time.
- A gateway refused even its usual trickle of writes while the cluster was slow for another reason. A node that had just joined was sometimes declared dead.
- With 100,000 small files on a node, the scrub read them with no pause.
- One query over more than 65,530 files killed a node. Adding nodes broke a running export. An InfluxQL request could wait for its own memory.
- InfluxQL's windows with `tz()` and an offset were an hour off, a chunked error read as no rows, and `fill(linear)` differed on ARM64. Grafana's tag completion failed.
- Imports stored wrong points from damaged or merged workbooks, time slots and day grids, and a tiny Parquet file could take gigabytes.
- The page hid some outages, put figures under the wrong headings, and did not find series in a large fleet.

### Stored formats

0.3.0 cannot read the new kinds of log entry, or the new fields of a home group's snapshot, which are written once the cluster's version is 3. Slice files and write batches are unchanged.
[Side files](../docs/internals/grid.md#the-bytes) are new, and can always be deleted while their node is stopped.

## 0.3.0

History may now be far larger than memory. New are deletes, backups, exact aggregates, refreshes of live charts and rolling upgrades.
[performance.md](../docs/performance.md) has the figures.

### Upgrading from 0.2.0

**Stop all nodes, replace the program, and start them all.** There is no way back but a copy of the directories. Later upgrades go
[one node at a time](../docs/reference/operations.md#upgrading).

Stored data opens at once. Slice files are then rewritten in the background, on about half a core of each node; `shardline status` shows
what is left. If the fullest disk is over 1.15 times the mean, some files also move.

| Operators | What to do |
|---|---|
| Each disk keeps a [reserve](../docs/reference/operations.md#disk-space), near which writes get 503 | Have twice the reserve free, or lower `--disk-reserve` |
| The index and unsealed points share `--memory` less 96 MiB: 37% less room at 256 MiB, 2% at 4 GiB | If `shardline_index_fullness` is near 0.8 on a small node, add 96 MiB |
| A full index refuses points with 400 `no_room`, not 503, so senders drop them | Alert on `shardline_index_fullness` above 0.8 |
| A node with no tokens answers only to `localhost` and loopback addresses, except at `/health`, `/ready` and `/ping` | Behind a proxy or another name, add `--allow-host NAME` |
| `admin retention` exits with 1 if a change would delete stored points | Add `--yes` to scripts that mean it |
| A blank `--match` is an error, and so is a rule that earlier rules shadow | Leave `--match` out to mean the rest, and set narrower rules first. Stored rules are kept |
| `shardline_query_window`, `_waiting_for_window` and `_waiting_for_memory` are gone | Use `shardline_admission_limit_seconds`, `_in_flight_seconds` and `_waiting` |
| `shardline_http_requests_total` counts a request whose client had left as 499, not 503 | Alerts on 5xx no longer fire for those |
| Where other processes take a node's cores, one client's excess of large requests gives way to others' | A proxy that speaks for many users should set `X-Shardline-Client` |
| Tokens can change with no restart | Add `SHARDLINE_TOKEN_FILE=/etc/shardline/shardline.env` to that file, and let the node's user read it |
| `bench` no longer reads `SHARDLINE_SEED`, asks for compact answers, and rounds the ranks of percentiles up | Pass `--seed`, and `--arrow-answers` to measure Arrow. Compare small runs only within one release |

| Writes and queries | What to do |
|---|---|
| `bucket=DB/autogen` and `bucket=DB/` write `_db="DB"`. `bucket=DB/POLICY` and `rp=POLICY`, which was ignored, also write `_rp="POLICY"`. Stored points keep their labels | Select old and new with `_db=~"DB(/.*)?"`. In InfluxQL the database `DB/POLICY` reads both; add `GROUP BY "_db"` where a range holds both |
| A measurement written as `a\=b` or `a\"b` is now `a=b` or `a"b`, as in InfluxDB | Its older points stay under the name with the backslash |
| A small write that its sender has buffered may wait about 50 ms, to share a sync | Nothing, unless an alert expects such writes in under 100 ms |
| A point at 2^63-1 ns is refused | Use an earlier time |
| A look-up with a range lists exactly the series with a point in it. It may read slices, and so get 503 | Leave the range out to list series whatever their gaps |
| A look-up whose names take over 64 MiB gets `over_budget` | Lower its `limit` |
| A request's selectors may take 16 MiB once compiled, and so may the retention rules together | Split a request that now gets 400. Stored rules keep working |
| In InfluxQL `_rp` is the policy and no tag. A `SELECT` reads `autogen` unless it names another, and an unknown policy is empty | Put the policy in `FROM` |
| A raw `SELECT` merges the series of a group, where it was an error. With `ORDER BY time DESC` its groups also descend | Add `GROUP BY *` to keep series apart |
| `WHERE "field" != 'x'` is an error, where it returned every row | Write `"name"::tag` for a tag that shares a field's name |
| InfluxQL has [limits](../docs/reference/influxql.md#errors-and-limits) on `GROUP BY` items, terms, tags and the rows of all `SHOW` statements | Send such statements apart, and group by fewer tags |
| The Go client's `Line` has two more fields | Name the fields in any literal of it |

| Import and export | What to do |
|---|---|
| Import stops at a column that may hold names, such as a historian's `TagName`, `probe_id`, or any varying text that is not plainly a remark. 0.2.0 merged its sensors | Pass `--tag-column`, or `--skip-column` for a remark. Delete the merged series and import again |
| It uses a zone in the time's heading or a title, and stops at an unclear one such as `CST`. 0.2.0 read UTC | Delete those points before importing again, or keep the old times with `--timezone UTC` |
| A time of day in its own column, such as `Hour` or `14.30.00`, is part of the time or stops the import | Delete rows that were stored at midnight, and import again |
| Two columns with different times stop it, unless one is InfluxDB's `_time`, pandas' index, a first column headed `time` or `timestamp`, or a timestamp beside its own date. `__index_level_0__` and InfluxDB's `table` are no series | Pass `--time-column` |
| A file that contradicts `--day-first`, `--month-first` or `--time-format` stores nothing | Correct the flag |
| Retention policies in an `influx_inspect` export, or in `--db NAME/POLICY`, become `_rp` | Import such exports again. Series of `autogen` keep their labels |
| 0.2.0 misread 32-bit integers in DuckDB's version 2 Parquet | Delete and import again any such column that spans more than 2^31 |
| `export -o x.parquet` writes Parquet, and a name such as `.json` or `.gz` is an error | Pass `--format arrow-zstd` for the old content. 0.2.0's files still import |

### New

- **[History larger than memory](../docs/internals/cold-history.md).** Long `lttb` and `lttb-time` charts read a small summary of each file, and are bit for bit as before.
- **[Deletes](../docs/reference/corrections.md#deleting)** of a range of some series. Deleted times can be written again, and so can times that a relaxed retention rule had expired.
- **[Backup and restore](../docs/reference/backup.md)**, incremental, to a shared directory or S3.
- **Exact [aggregates](../docs/reference/http-api.md#aggregates)**, and the [InfluxQL](../docs/reference/influxql.md) that Grafana's editor builds.
- **[Compact answers](../docs/reference/compact-format.md)**, and **[refreshes](../docs/reference/compact-format.md#refreshes)** that send only what changed. JSON and Arrow are unchanged.
- **[Rolling upgrades](../docs/reference/operations.md#upgrading)**, with a way back.
- **One [load control](../docs/internals/load.md)** for reads and writes, which is fair between clients. Writes and `/query` now honour `X-Shardline-Client`. A client whose queries are being refused may get 503 for a new export.
- Charts take `neighbours`, `align` and `"gaps": "auto"`. The API, every command and the page take the same times and durations.
- Small live writes take under half the CPU, and less memory. Compaction rewrites less, and disks are evened out by their real bytes.
- On Linux 6.15 and later, a packet that is lost between nodes costs 50 ms, not 200. Queries avoid a node that other processes keep from its cores.
- The Go client stays cheap with thousands of calls at once, and lets 1,024 reads at a time retry an `overloaded` answer.
- Tokens and certificates can be rotated with no restart. Administrative changes are logged, and `deploy/alerts.yml` has Prometheus rules.
- Writes take `/api/v3/write_lp`, `Authorization: Token USER:TOKEN`, and `strings=skip` for stock Telegraf. Bulk writes take Arrow as polars and DuckDB write it.
- Import reads Excel workbooks, times in several columns, and more layouts of headings.
- The page has separate scales for unlike names, a sortable legend, ranked search and touch zoom.
- `bench` has the `mixed` fleet, `--traffic posts`, `--boards`, `--uniform` and `--gaps`. `compare/clickhouse` has more fleets and cold runs, and must load its data again.

### Slower

- With everything in memory, charts of signals that get no sieve, such as counters and ramps, take up to 1.3 times the CPU on processors with AVX-512.
- After a bulk load, its files are rewritten once more to get their sieves. While it runs, a failed leader is replaced in about 600 ms, not 300.

### Fixed

- The control group could stay without a leader for good, if one replica came back on a very old disk while another restarted. A control replica skipped a command that it could not decode; it now stops.
- A slow export stopped writes. Full disks stayed closed after their data had expired.
- A node could pass `--memory`, and clients could use up its file descriptors. Series with no points stayed in the index, and retention's history grew with every series.
- A web page could read a node that has no tokens, by DNS rebinding.
- A checkpoint, a seal, a selector that scans many devices, or a slow reader of `/query` or of a look-up held up other clients.
- A bulk load caused elections on virtual machines. A large group's long merge began again after each election.
- A point dated ahead of the present made its device's live points late, which caused a seal every few seconds.
- Remote write refused NaNs, which are now skipped and counted. influxdb-java would have repeated a refused write for ever.
- Random intervals showed as outages. The page's tip and legends could name the wrong point.
- The scrub began again after each restart. An export with no end left out a point at the last nanosecond.
- `/query` answered 404, not 503, while its node's disk had failed. `up -- --write-token X` failed.

### Stored formats

0.2.0 cannot read these. The earlier versions are still read. `internal/e2e/testdata/stored/0.3.0` pins the first three, and `testdata/backups/0.3.0` the last.

| Format | Version | Drawn in |
|---|---|---|
| Slice file | 2: grouped columns, tiers and a footer | [slice-format.md](../docs/internals/slice-format.md) |
| Home group's snapshot, and four more kinds of entry | 3 | [state-format.md](../docs/internals/state-format.md) |
| Write batch | 3, and 4 with series' IDs | [write-batch-format.md](../docs/internals/write-batch-format.md) |
| Backup | 1 | [backups.md](../docs/internals/backups.md#format) |

## 0.2.0

**To upgrade from 0.1.0, stop all nodes, then start them all with the new program.** The protocol between nodes is now
version 2, and nodes of the two releases refuse each other. Stored data opens unchanged.

- A burst of queries now queues for a fifth of its `timeout`, not half. Raise `timeout` to wait longer.
- **A cluster of over 128 nodes moves many of its files after the upgrade**, since a group's files now spread over all nodes. They are read where they lie meanwhile.
- `--memory` now limits the index of series and files, to 3/8. Past that, writes of new series, and of history in new windows, get 503.
  Allow 1.3 KB of `--memory` for each copy of a series, or 2 KB if it is a device of its own. After upgrading, check that
  `shardline_index_fullness` is under 0.8 on every node.
- An overloaded cluster refuses excess queries and writes early, and keeps its rate. Writes no longer wait behind queries, so the process runs a few more threads than `--cores`.
  One client can no longer take all of a node's exports.
- A gateway keeps copies of popular runs in an eighth of `--memory`, so a popular device no longer loads only its three holders.
- Large clusters need fewer connections and calls, and notice a failed node sooner.
- The Go client leaves a paused node sooner, prefers nodes with fewer requests open, and backs off after two `overloaded` answers.
- Devices of one field take less log, and series less memory.
- Fixed: `unreachable` left out ranges whose files were missing on holders that were up.
- The home group's entries and snapshot, and the write batch, are at version 2, which 0.1.0 cannot read. `internal/e2e/testdata/stored/0.2.0` pins them.

## 0.1.0

The first release: exact `lttb`, `lttb-time` and `m4` charts from a replicated cluster; writes by line protocol,
Prometheus remote write, Arrow and file import; export; the dashboard page; InfluxQL for Grafana; retention,
rebalancing and TLS.

Every later release opens data stored in these formats. `internal/e2e/testdata/stored/0.1.0` is a directory that
this release wrote, and `go test` checks its charts.

| Format | Version | Drawn in |
|---|---|---|
| Slice file | 1 | [slice-format.md](../docs/internals/slice-format.md) |
| Log segment and checkpoint, with the control group's entries and snapshot | 1 | [node-formats.md](../docs/internals/node-formats.md) |
| Home group's entries and snapshot | 1 | [state-format.md](../docs/internals/state-format.md) |
| Write batch | 1 | [write-batch-format.md](../docs/internals/write-batch-format.md) |
| Topology file | 1 | [operations.md](../docs/reference/operations.md) |
| Export | Arrow stream in Zstandard | [export.md](../docs/reference/export.md) |
