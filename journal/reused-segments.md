# Reusing the log's segments

**Stands**, from cluster version 7.

## The problem

A write waits for two syncs of the log, and a file that grows must also sync its size. A segment that is written over an old one need not. But it then holds old records with valid checksums, and batches of equal length put one just where the new ones end.

## Options

| Option | Verdict |
|---|---|
| Fill each new segment with zeros | Needs no new format, but writes every byte of the log twice |
| Pebble's recyclable chunks | Their writer starts a goroutine, which the simulation cannot run. Their key is the file's number, so a user's bytes in a stale entry could pose as a record |
| One salted checksum for each batch | An entry that is read for a follower would not be checked by it |
| A random key, XORed into each chunk's checksum | Chosen. Pebble's reader and writer stay, with a filter of a dozen lines |

The header has no key, so an older release says that the format is newer, and not that the file is damaged. The mark that follows each sync has the segment's own salt, so a torn batch and a damaged one differ as before.

A log whose header is lost is searched for its last batch, to learn whether its node voted alone. Stale records could give the wrong answer. So a node that is some group's only voter writes the old format, and only salted segments are reused. A lone node gains nothing.

The first write to a stale page fills the page with zeros, so that the kernel need not read it first. That follows from how the page cache works, and was not measured.

## Measured

`go test ./internal/replication/raftlog -run - -bench Sync` writes batches of 8 KiB, on ext4.

| | µs for a batch |
|---|---|
| New segments | 366; 371; 365 |
| Reused | 221; 199; 258 |

That is 0.3 ms of a post's wait. It begins only once a node has filled and trimmed a segment since its start, so no run of [pacing.md](pacing.md) had it.
At most four spares wait, so after a trim of more segments than that, the later ones grow as before.

## Tests

The simulated disk took a write over synced bytes as durable at once. It now takes each sector back to some moment since the last sync.
With a constant key, random losses of power first showed a stale batch on seed 155, since the zeros hide most. So a plain test puts the stale bytes back.
