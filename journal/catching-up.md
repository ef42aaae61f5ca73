# Catching up without holding up a message

**Stands.** It was [held back](#why-it-was-held-back) at first.

## The problem

A node that woke under load made the sound ones hold elections. Profiles showed Raft's `Storage.Entries` reading up to 16 MiB of the log in one `Step`, under the replica's lock.
The simulation could not show it, because its log reads took no time: it cannot wait under a lock.

## Reading the log

| Option | Verdict |
|---|---|
| Messages of 64 KiB, and 128 KiB in flight | Tried to show the cause: no post failed. It still reads under the lock, and would limit every follower to 128 KiB a round trip |
| A checkpoint for any follower whose entries have left memory | Not built. A short pause would cost a whole state, and a replica's own replay would still read under the lock |
| `Entries` fails until the entries are fetched | Not built. Raft takes an error for a compacted log when it sends, and panics when it applies or looks for changes of members |
| Stand-ins without data | Not built. Raft counts bytes in flight and uncommitted bytes by the data's length, so the first limit would go and the second would leak |
| Stand-ins of the right length | Chosen |

In version 3.7.0, Raft asks for stored entries to send them, to have them applied, and to look at their types before it campaigns. It reads only the length of their data, and hands on the same pointers, by which stand-ins are known.
The log is only appended to, and a message's segments stay until it has been read. So the message that leaves is the one that Raft would have made, only later. The mutant `stand-in-sent` shows that the simulation notices zeros in their place.

Later appends to that follower wait behind it, or the follower would reject them. A node reads one message at a time for all its followers, which leaves catching up one core at most.
The watchdog used to notice a hung read as a replica that took no messages, so it now watches that read itself.

## Pulses

A lane of their own would need a cluster version and one more connection for each pair, and one busy replica would still hold up the other groups. So the reader only tries the lock, and otherwise leaves the message in the replica's inbox. It still does a free replica's work itself.

## Measured

Three nodes with two cores each, on a busy host, with data on tmpfs. Each run has about 16,000 posts after the wake, and the builds took turns.

| Build | Failed posts | p99, s | Slowest, s | "The leader is silent" |
|---|---|---|---|---|
| 0.6.1 | 2,797; 6,400; 3,373 | 4.15; 4.54; 4.13 | 4.55; 5.11; 4.56 | 166; 182; 232 |
| With both changes | 0; 0; 0 | 0.08; 0.09; 0.07 | 0.17; 0.18; 0.16 | 0; 0; 0 |

In a fourth run the woken node was ready after 2 s, and had its leads back after 3 s. Before the pause, the p99 was 0.03 s against 0.04 to 0.05 s.
The two changes were not measured apart. Reading is no cheaper than it was: each entry still costs a scan of its block.

## Why it was held back

With it, all of CI passed but `TestAFloodOfWhichNothingIsAnsweredStaysRefused`. On its seed 1, 6.4% of the flood failed late, and the test allows 6%.
That is an [older bug](bugs/k16_k37_flood_ends_in_timeouts.md), which about one seed in five shows. Of seeds 1 to 300, 51 fail without this change and 60 with it, which may be chance.

A fault test keeps its seeds and limits, so this change waited until the flood was being fixed. Any other change to the order of Raft's messages could meet the same test.
