# Merges count text by its points, and not by its bytes

State: fixed

Covers: text_backfill_passes_memory, text_merge_never_ends

**Found by** a tester of 0.7.0, a model.

**How it showed.** Records of 1,000 bytes were loaded device by device. Soon after, a merge took a node of 256 MiB to between 512 and 1,029.
And a window with more text than its disk writes in 30 s was merged again and again, so its deleted points were never purged.

**Cause.** The planner, `Writer.Copy` and a merge's time limit all went by points. So slices of long records passed for small, they were joined into one file that is built in memory, and the job got too little time.
`AddText` did count bytes, but missed a run's last block of up to 16 MiB whenever a series of numbers came next.

**Fix.** Files and jobs have one measure, `manifest.Weight`: their points, and one more for each 8 bytes that numbers would not explain. The planner and the holders both use it, so numbers merge as before.

- Holders end files by it only in slices of version 5, which no older release writes. So all holders still build the same bytes. Until the cluster's version rises, the planner's cuts bound the files.
- A merge, and each copy of a new file, gets time for its bytes at 8 MB/s.
- A merge that runs out of time doubles that of its span's next. No price would do alone: a disk can be slower, and 20 bytes can unpack to 4,000.

| Script | Before | After |
|---|---|---|
| `text_backfill_passes_memory`, 256 MiB | 527 MiB, with a slice of 481 | 161 MiB, with slices of 8 |
| `text_merge_never_ends` | Never purged | Purged after 136 s, and no merge given up |

With the longest records, of 4,000 bytes, sent so that every run had to be recoded, a node of 256 MiB took 211 at most. That was for 480 MB of noise. For 960 MB that packed into 3, it took 201.

**Cost.** Text lies in more files, of about 8 bytes times the points of a full one. A holder that hangs in a large merge, and still answers pings, is given up later.

**Tests.** `TestAMergeKeepsFilesOfTextToTheirSize`, `TestFilesOfTextOfVersion4EndWhereTheyDid`, `TestJobsOfTextAreBoundedByTheirBytes`, `TestAMergeOfTextHasTimeForItsBytes` and `TestAMergeEndsHoweverSlowItIs`.
