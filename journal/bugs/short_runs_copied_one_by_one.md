# During a move, a small chart with many late points timed out

State: fixed

**Found by** the project's check, in `grow`, with twelve nodes on six cores.

**How it showed.** While nodes joined, charts of one board of 60 series and 12,000 points took 1 to 4 s, and two got `unavailable`. No node was down.

**Cause.** Their waits were in workers, and on neither cores nor disks. Late points leave overlapping runs in many small slices, and a move parts those. A worker copied each run in a call of its own, one after another, as in release 0.6.1.
This was read from the logs of slow queries and the code. The calls of that run were not counted.

**Fix.** A chunk of tasks first asks for up to 64 KiB of the runs of each such slice in one call, from eight slices at once. Longer runs are copied as before.

**Test.** `TestShortRunsThatAMoveHasPartedAreCopiedTogether`. Its chart got the same error after 5 s, and now takes 50 ms.

**Cost.** One more call for each slice whose runs are long and lie elsewhere. Scans still copy run by run.
