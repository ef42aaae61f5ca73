# A shorter retention does not free a full disk of a long span

State: fixed

Covers: shorter_retention_frees_no_full_disk, later_span_blocks_the_freeing_cut, waiting_merge_blocks_the_freeing_cut

**Found by** a tester of 0.7.0, a model.

**How it shows.** Old weeks have merged into a span of 64, and the disks are full. A new rule expires 58 of those weeks, but no space returns, and writes stay refused.

**Cause.** The span must first be cut up for its shorter retention. `survey` does not mark that job as one that frees space, so a full disk refuses it as a merge with no gain.

A second cause lay behind it. A merge that waited for space kept the spans beside it from being planned, and two of them all others.

**Fix.** A cut of series whose retention has reached their first window is a purge. It is rationed like any other, stops at the same line on the disk, and takes as few slices as it can. A job that has no space is dropped, and planned again once there is some.
A tester of that fix found the same wait inside one widest span: a survey gave only its first job, which could be the cut of a later span that frees nothing. It now gives a job that frees space first.
And in any live cluster, the merge of the latest window failed for space every 5 s, and took the one lane again before any purge. After a merge has failed, a purge now has the next turn.

**Tests.** `TestFullDisksGetEveryCutThatFreesSpace` has seeded rules. `TestAShorterRetentionFreesAFullDisk`, with a merge waiting beside the span, and one that keeps failing. A mutant undoes each part of the fix.
