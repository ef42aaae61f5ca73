# Pacing the garbage collector
Status: current, although slices are no longer mapped files.

## The problem

Go collects when the heap has doubled. A node's slices are mapped files, so its live heap can be a few megabytes. We expected
5 MB answers to make it collect all the time. A fixed large heap would break the 64 MiB of an idle node.

## What we built

After each collection the node sets the room for garbage to about a second of allocation, up to a cap. After 15 quiet
seconds it gives the memory back: before that rule, a seed of 1,000 nodes still had 157 MiB a minute after the start, and with it 82.

## The numbers

CPU-seconds a dashboard on 6 nodes, in three alternating runs on a busy machine. A cap of 4 MiB is Go's default.

| Load | Cap 4 MiB | Cap 128 MiB (chosen) |
|---|---|---|
| 200 series, 1 hour, 20 panels | 0.128, 0.142, 0.140 | 0.085, 0.086, 0.079 |
| 1 series, 1 hour | 0.0031, 0.0030, 0.0041 | 0.0020, 0.0028, 0.0023 |
| 200 series, 1 hour | 0.034, 0.035, 0.036 | 0.034, 0.037, 0.036 |
| 200 series, 1 day | 0.074, 0.077, 0.088 | 0.073, 0.078, 0.078 |
| ingest of 300,000 points/s, in M points a CPU-second | 0.173, 0.177 | 0.154, 0.157 |

Our guess was wrong for the case that we built it for. Large answers travel in pooled buffers, which count as live and so
space the collections out themselves. We nearly deleted the pacer, and then found that it saves a third on small requests.
A cap of 512 MiB gained nothing more (0.034, 0.034, 0.035) and cost about 80 MB a node.

The ingest row is 11% worse with pacing in both pairs. Four more pairs on later code gave 0.195, 0.193, 0.169 and 0.181 without it,
and 0.178, 0.188, 0.177 and 0.171 with it: 3% worse, within the noise.
