# Numbered catalogues, and one owner for each line of backups

Status: current.

**Problem.** Backups, restores and prunes spoke through objects that only listings revealed: leases, drafts, void marks, lists of condemned keys, and a roll to make up for the listings. Each guarded against one race, and each new
kind of store broke one. A key that may not delete left a lease for good, a bucket that replaces nothing refused the roll, and a listing that hid one key lost a backup's files. A copy of a cluster was guessed at by its addresses, so a rolling move split its backups.

## Where the truth lies

| Option | Verdict |
|---|---|
| One catalogue, replaced with `If-Match` | Fails in a bucket that replaces nothing, and a directory has no such call |
| The cluster's topology | A restore has lost it, and a copy has it too |
| Numbered catalogues, of which a prune deletes old ones | A number would be free again, and a frozen writer could take it and believe that it had won. Keeping the numbers that a binary search visits mends that on paper, but needs a second search to confirm each read. Not built |
| Numbered catalogues that stay | Chosen. The latest is found by fetching keys, and a listing only says where to begin |

Each catalogue has the whole state, at 108 bytes for each backup. Nightly backups and prunes that keep 30 add 2.4 MB a year, and hourly backups that are never pruned add 4 GB in their first year (both by arithmetic).
Each command lists `backups/` once, which takes a page for every 1,000 catalogues.

## What a prune may delete

Marking backups, and deleting a week later, would leave a full store full. Recording each running backup in the catalogue would bring back leases, since someone must decide that it has died.
Instead each object has a generation in its key, and each prune begins a new one. A backup may share only its base's objects and those of the present generation, and is entered only if both still hold. No clock takes part, and a delete may arrive at any time.

A prune that never heard of running backups would be safe, but an hourly one would keep a backup of ten hours from ever ending. So it asks the nodes. That call has no timer and needs no majority, since a wrong answer costs only work.

A full store takes no catalogue. An empty one needs no room, and can say one thing: all generations end here. Our first design had one such object. A backup that began between it and the deletes could then take a doomed backup for its base, so there is one on each side.
`TestABackupAndAPruneMayEachFreezeAtAnyCall` stops either at each of its calls while the other runs, in a full store and in one with room.

## Who owns it

We first meant one owner for the whole store. But a restored cluster goes on in the store that it came from, and clusters may share one, so each name has its own token.

A token alone lets a copy elsewhere take the store by coming first. So a new site begins a new line, which shares the old one's files. That was too eager: pods that all restart get a new site too, and each restart would have left backups that no policy prunes.
The catalogue therefore has each line's seeds, and a cluster behind the same names keeps its line.

## Upgrades

| Option | Verdict |
|---|---|
| Keep leases and drafts until the version rises | Keeps nearly all the code that this replaces |
| A new prefix | The first backup uploads everything again, and 0.5.0 cannot restore it after going back |
| Leave backups and prunes to the older nodes while one lives | Chosen. The command already asks another node after `unavailable`. With no such node the catalogue is used, and backups keep the former format until the version rises |

## What real servers do

| | SeaweedFS 4.18 | MinIO 2025-01-20 |
|---|---|---|
| Writers race for a key, also with Object Lock and empty objects | One wins, the others are refused | The same |
| While they race | Each loser waits about a second for a lock | No wait |
| After a refusal | | It drops the connection without saying so, and the next request on it fails. Conditional requests now close theirs |

Before each change the key with number 0 is created until the server refuses that, so a server that ignores the header is found out. Amazon's own service was not tried.

## What it gained

Requests to a mock of S3, by one node with 8 groups and 8 backups:

| | 0.5.0 | Now |
|---|---|---|
| A backup | 106, with 63 listings and 4 deletes | 71, with 19 listings and no delete |
| A prune that drops one | 103, with 11 listings | 101, with 4 listings |

A backup no longer waits for a prune, or two minutes for a killed one. On a 6 MiB tmpfs with nothing free, a prune frees 1,744 KiB.

We expected 500 fewer lines. Backups and stores have 300 more: the ledger takes 340, and conditional creates, ranged reads and the reading of earlier releases' stores take the rest of what the leases gave back.
