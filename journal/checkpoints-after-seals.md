# Checkpoints just after seals

**Stands.**

## The problem

A checkpoint fell due when the log had grown by twice its size, or after 20,000 entries or a minute if the heads were under 8 MiB. That was mostly while heads were filling, so it wrote points that the log had, several times for each seal.

## Options

| Option | Verdict |
|---|---|
| Checkpoints without heads, which a start rebuilds from the log | A new format, and a follower would need a checkpoint and a stretch of log before it. Coded rows also refer to earlier entries |
| Take one when a seal is applied | Small groups seal far more often than they need one, and the log would have to know of seals |
| Count each buffered byte eight times | Chosen. The threshold then grows faster than the log while heads fill, and is crossed when they are let go. No format changes, so a follower or an heir gets what it always did |

My first version kept the weight as the only test for the rule of one minute. A model showed that it then wrote a sixth of the heads when seals came just inside that minute. So the rules by age wait while heads are most of the state.

## What stays bounded

A replica still takes a checkpoint once it holds back 64 segments, after 15 minutes, or when its entries take about half the memory of its heads. So the log is at most about 1 GiB as before, but is more often near one seal's worth, and a start replays that. I did not time a start.

## Measured

2,000 devices of `wide` for ten minutes, 90 million points on three nodes. One run each, side by side, with the sizes of all checkpoint files added up. All three builds have the [paced tick](pacing.md), whose many entries make the first worse than 0.6.1 was.

| | Checkpoints | Bytes a point | A node's largest `log/`, MB |
|---|---|---|---|
| Before | 546 | 20.0 | 186 |
| After | 198 | 0.7 | 326 |
| After, with coded rows | 162 | 0.5 | 198 |

Release 0.6.1 wrote 4.5 bytes a point for 7,000 devices of `mixed`. That load was not run again. The copies for heirs have not changed.

## How it works in 0.7.0

### When a replica takes a checkpoint

A replica takes a checkpoint once it has applied twice the bytes that the checkpoint would have. Its heads count eight times, since the log has their points already, so under load a checkpoint follows a seal.
A group's only voter also takes one before it deletes slices that have been replaced, unless its disk has no space for one.
