# SQL beside the older parts

A tester who wrote none of SQL ran it on real nodes while the cluster changed, on the builds from `a195a30e` to `e02c1bdd`. **No answer was wrong.**

## How

One table had 300 awkward rows, and five more of each of up to 2,500 devices. The same rows in memory were the model for `SELECT *` and for random reports, with pushdown and pages of 64 KiB.
Fresh snapshots were compared for as long as a change ran. One from before it was compared afterwards, once late rows and two deletes had followed.
Table functions, energy, and columns that vanish were compared with a single node that got only the writes and deletes. The tests called SQL's packages directly, except that the full restore and the standby were watched through `shardline sql`.

| Change | Outcome |
|---|---|
| Seals, shelving, and deletes and late points in shelved slices | Right |
| Placing by a label | Right |
| Growing from 3 to 12 nodes, in which 16 groups split into 32 | Right |
| Offloading to a directory, late points and deletes there, and turning it off | Right |
| A node is killed and started again | Right |
| A restore into the live cluster, and into one of another size | Right |
| During a full restore, and a standby's first copy | `58000` with the reason, and then right |
| A standby follows five backups | Each of 332 answers was that of one backup |
| A new retention, at a snapshot from before it and at a fresh one | Right |
| A held upgrade of four nodes from 0.6.1, through an upgraded node | Right at each step. Energy with a condition is refused until version 7, and says so |
| The same through nodes of both releases | Right or refused. An old node's refusal may only name what it does not know, such as `where` |

`internal/e2e/sql_changes_test.go` keeps the quick cases. Each of its tests fails if a request leaves out the snapshot. A planted fault that lists series without asking their slices got past the test of shelved slices.

## As a new user

The manual's shell commands for SQL and rules printed what the pages show. SQL found all 2,304 stored statistics of the demo's power equal to its own aggregates, and the 20 stored episodes equal to `episodes`.

- `energy` beside `count(*)` was refused "as it is used here". The error now says why, and what to write.
- `energy` wants a label that names devices, even if the statement groups by the label in which they differ. The error names the command, but its other advice is in InfluxQL.
- `admin offload --wait` does not return while a snapshot is kept, as by an open cursor. The command's summary does not mention the files that are left.
- `episodes` with a misspelt field gives no rows, and no error.
- psql's `\df` is refused.

**Not tried:** an S3 server, tokens with scopes, dense series with sieves, and the manual's notebook and BI tool.
