# Slow readers were in no share of memory, disk or descriptors

State: fixed
Covers: slow_readers_memory, spool_fills_disk, descriptors

**Found by** the model that tested crashes and limits.

**How it showed.** 2,000 unread charts took a node of 256 MiB to 660 MiB. Unread dashboards filled disks of 400 MiB, and others' writes got 503. 560 slow readers took all of 1,024 descriptors, and the nodes closed as if their disks had failed.

**Cause.** An answer that moved to a file gave back all its budget, though its request stayed blocked with a chunk of 300 kB. The file was in no count of descriptors, and only a fixed 2 GiB bounded the files' bytes. The log took any failure to start a segment for a failed disk.

**Fix.** An answer moves only if it gets all three: memory for its chunk, a place among the connections, and room on the disk above the line at which backfill stops. One client may have half of the memory and of the room. Otherwise the answer keeps its budget, which holds back its own client first. A log that gets no descriptor goes on in its old segment.

**Tests.** `TestTheChunksOfSlowReadersHaveAShareOfMemory`, `TestTheSpoolLeavesTheDiskItsRoom`, `TestFilesOfRequestsCountAsConnections` and `TestASegmentGrowsWhileNoDescriptorIsFree`. The scripts peak at 161 MiB and 348 descriptors, and leave 272 of 391 MiB free.

**Cost.** A node of 256 MiB spools about 40 new answers of one client at once, and one whose disk is tight spools none. The other answers need a reader that takes 32 KiB every 5 s.

**What went wrong.** The first plan was to free the blocked chunk by sending all answers in small copies. That would have cost every quick reader system calls, so the chunk is counted instead.
