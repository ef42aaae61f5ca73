# Overload on small nodes
Status: current.

**Problem.** The promise that floods and backfills spare both the dashboards and the memory limit had to hold on real processes too.
We ran three nodes with 2 cores and 512 MiB each, on a shared machine. Three things failed.

**Encoding JSON was outside every queue.** With 300 connections of another client asking for large JSON answers, dashboards had a p99 of
1,513 ms in one run and 910 ms in the next. An encoder with a quick reader never blocks, so it keeps its core until Go preempts it.

| Option, one 10 s run each | p99, flood from another client | p99, `huge` flood from the same client |
|---|---|---|
| As it was | 910 ms | 647 ms |
| A semaphore that keeps one core from the encoders | 915 ms | 635 ms |
| `runtime.Gosched` after each piece (chosen) | 372 ms | 295 ms |

We expected the semaphore to win, and it changed nothing.

**A compaction builds its file in memory.** Sixteen million random values made a file of 159 MB and took a node to 550 MiB. Streaming the
file to disk would remove the cause, but holders pull a new file from its builder's memory. Instead the size of a file now follows
`--memory`, below 4 GiB. The same load peaks at 420 MiB. The price is more files on small nodes.

**A write across 20,000 windows could not succeed.** It had 40,000 points, so it went straight into files, one a window, and got a 503 at its
deadline of 4.8 s. It now goes through the log in 0.03 s, and the seal takes 18 s, with no deadline. Nothing bounds the number of windows yet:
with a short `--slice`, scattered times can still make a great many tiny files.
