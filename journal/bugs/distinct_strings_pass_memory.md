# Strings were fetched before memory was reserved for them

State: fixed

**Found by** a model that tested release 0.6.0.

**How it showed.** Eight queries over 160 MB of distinct strings were refused, but first took a node of 256 MiB to twice that.

**Cause.** The limit of 16 MiB held for each group, and no permit counted the strings until they had come.

**Fix.** A query reserves room first and divides it among its groups, as [strings.md](../series-types.md#memory-and-time-for-strings) says. The node peaks at 185 MiB, and at 194 with 1.6 GB and 80 queries. Exports had the same fault: 16 at once took 432 MiB, and now 192. The first fix missed exports of formulas with patterns, which took 676 MiB, and now 227 under many names.

**What lost.** Reserving the whole limit for each query of text would let a small node run one at a time.

**What went wrong.** Exports that waited for 60 MiB still held their last replies, so the heap never had that much, and they waited for ever. They now drop those, and ask for no more than is always granted.

**Not measured.** Each holder that a replica asks may send the group's whole share. The first that passes it ends the round, but on a large cluster several can be on their way. Six nodes peaked at 149 MiB.

**Tests.** `TestTheStringsOfAllGroupsShareOneLimit`, `TestTextIsCoveredByThePermit` and `TestAnExportWaitsForTheMemoryOfItsText` fail under their mutants. `TestACollectorKeepsToWhatItsQueryAllows` has the limits of one call.

**Cost.** A query with many distinct strings takes up to two more rounds, and more near the limit. With 600 messages on each of 100 devices, a pattern or an export takes about half as much CPU again, and states hardly any more. The limits are last fields of their messages, so a node of 0.6.0 ignores them and gives the same answer.
