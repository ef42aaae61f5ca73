# A running rename could copy points that were just deleted

State: fixed

**Found by** a tester, a model, by reading. A second one reproduced it. Release 0.5.0 has no rename.

**How it showed.** A delete that named both the old and the new series took all 40 points, after a step had taken its snapshot and before it had sent its copy. Both commands succeeded, and all 40 were back, under the new name.
A replacement at that moment left the old values under the new name. A resumed rename could also bring back deleted points of the new series, which it stores again by a replacement with `unchanged_since`. So could any program that uses that parameter.

**Cause.** The copy was an ordinary write that arrived after the delete, and `unchanged_since` asked only whether a series had gained points.

**Fix.** Deletes and replacements run between a rename's steps, never during one. A step takes the **baton**, which is in the topology, and asks every node whether it still runs an earlier delete.
A delete reads a cut before it begins, so it sees the baton at no cost, and waits. The step keeps the baton through its retries, until no point is under both names.

Time decides only who goes on, and whoever is passed finds out:

- A waiter that sees no renewal for 10 s takes the baton away. Each copy names the baton. Its gateway checks that, and a group refuses the copy if it has logged a bar since the cut of the check.
- A step does not wait for an absent node, and says so in the topology. A delete that had begun before then, on that node or by its ID, goes through all its devices and ends with 409.

A replacement with `unchanged_since` and new points now also clashes if its span has lost points.

**What stays.** A rename that is killed or paused after its copy leaves that step under both names until it goes on, so a delete must name both. A delete that failed, and is repeated after a step, spares the devices that it had done.

**Options that lost**, by argument.

| Option | Why not |
|---|---|
| The copy names its snapshot, and the new series' group refuses it after any later delete | This was the first guess. A delete can pass the new series before the snapshot, and reach the old one after it. A replacement, or a delete of exact series, never visits the other group. A delete between the copy and the erasure is missed too |
| Each delete ends with a second bar in every group | Every delete and replacement would need all groups, and the last case is still missed |
| Read the old series again, and erase the copies of what it has lost | A sender may have written the same point to the new name meanwhile, and nothing tells that from the copy |
| Read it again before the copy | That only shortens the gap |

**Other tools.** `import --replace` reads only its file. A restore is documented to bring points back while it runs, and is fenced by its epoch afterwards. A standby takes no deletes.

**Tests.** `TestARenameUndoesNoDelete`, `TestAResumedRenameUndoesNoDelete`, `TestARenameKeepsWhatIsReplacedMeanwhile`, `TestDeletesBesideARenameFindEachPointOnce`, and those of `internal/sim/promises/baton_test.go`. The mutants are in `scripts/mutants/baton.sh`.

**A lead.** A bar states only a replacement's widest range, so a later leader can drop an unawaited post between its spans. The spans could follow the request in the bar's bytes. This was found by reading, and not built.
