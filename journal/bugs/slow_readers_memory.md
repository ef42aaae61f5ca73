# Slow readers were in no share of memory, disk or descriptors

State: fixed
Covers: slow_readers_memory, spool_fills_disk, descriptors

**Found by** the model that tested crashes and limits.

**How it showed.** 2,000 unread charts took a node of 256 MiB to 660 MiB. Unread dashboards filled disks of 400 MiB, and others' writes got 503. 560 slow readers took all of 1,024 descriptors, and the nodes closed as if their disks had failed.

**Cause.** An answer that moved to a file gave back all its budget, though its request stayed blocked with a chunk of 300 kB. The file was in no count of descriptors, and only a fixed 2 GiB bounded the files' bytes. The log took any failure to start a segment for a failed disk.

**Fix.** Answers are copied out in pieces of 64 KiB, so a blocked request holds no more. One moves only if it gets all three: memory for its piece, a place among the connections, and room on the disk above the line at which backfill stops. One client may have half of the memory and of the room. Otherwise the answer keeps its budget, which holds back its own client first. A log that gets no descriptor goes on in its old segment.

**Tests.** `TestSlowReadersHaveAShareOfMemory`, `TestTheSpoolLeavesTheDiskItsSpace`, `TestFilesOfRequestsCountAsConnections` and `TestASegmentGrowsWhileNoDescriptorIsFree`. The scripts peak at 161 MiB and 348 descriptors, and leave 272 of 391 MiB free.

**Cost.** Every answer is copied once more, and takes two system calls for each 64 KiB. A node of 256 MiB spools 200 answers of one client at once, and one whose disk is tight spools none. The other answers need a reader that takes 32 KiB every 5 s.

**What went wrong.** The first fix only counted the blocked chunk, to spare quick readers the copy. A small node then had room for about 40 of a client's answers, and would have cut off the rest of the hundred that the flood check reads slowly.
