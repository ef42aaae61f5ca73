# A bulk load caused elections
Status: current.

## The problem

Loading 8 days of 40 turbines into five virtual machines of 2 cores caused about 50 elections in 3 minutes. The history check's `backfill` caused some too, now and then. No node had failed.

## Wrong guesses

We expected heartbeats to be waiting behind the load on the network. But the same load caused none on loopback, nor through one queue of 400 to 1,500 Mbit/s, deep or shallow. That was with BBR, the only
congestion control that we could use.

On fresh machines we logged each gap between pulses. There were 29 elections in 60 s, and in nearly each gap the *sender's* timer had been late, by 100 to 300 ms, with its cores mostly idle.
A second run on the same machines had none in 33 s. What differed was that their memory had been used before.

## The cause

An execution trace showed goroutines that ran for up to 165 ms without being preempted, in `append` and `slices.Grow`. Both copy and clear in assembly, which Go cannot interrupt, and each new page is a fault,
for a virtual machine also in its host. The end of a garbage collection waits for every goroutine. Any goroutine that allocates meanwhile may wait for the collection, and the one that sends pulses did.

## The changes

`buffers.Grow` uses `make`, which clears in steps, and copies 256 KiB at a time. The large buffers of writes and files use it.

That does not remove every pause, and a node was lenient only when its *own* timers were late. In `backfill`, one gap was 269 ms when the listener allowed 288. So a node that gets a large part now says so in its pulses, and
for 2 s it and its peers allow 300 ms more. We call that *bracing*.

| Five fresh machines | Elections | Longest gap |
|---|---|---|
| Before, 60 s | 29 | 396 ms |
| With both changes, 150 s | 0 | 379 ms |

So smaller steps alone would not have been enough. Gaps of over 260 ms came at three moments in the 150 s, and at four in the 60. We did not trace those that remain.

## What bracing broke

- It first also excused slow disks. A leader with a stalled disk then handed over too late, and a simulated write took over 1 s.
- It first began with any write into files, and with excess writes on a starved node. The check's ordinary load has the former all the time, and a failure causes the latter, since writes pile up. Take-over took 550 ms,
  and in `flood-and-kill` on seed 2 a write took 1.004 s. Now only a part of 131,072 points or more does it.

The price is that a take-over during a bulk load takes about 600 ms, not 300.

## Not solved

One election came at the end of `slow-readers`, when 100 readers all speed up at once, and its hand-back was a second. Two nodes lost each other for a moment. We did not find why.

Merges do not brace, since a busy cluster always has one. A window's first closing on fresh machines caused 4 elections once, before `buffers.Grow`. We did not repeat that run.
