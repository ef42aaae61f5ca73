# Interruptions let a rename lose points, and a delete miss some

State: fixed

**Found by** a tester, a model, by reading. Each test below was seen to fail. Release 0.5.0 has neither renames nor replacements.

| How it showed | Cause | Fix |
|---|---|---|
| A rename was paused after its copy. A delete took the baton, and the 40 copies. The rename woke and erased the 40 originals | Only bulk writes checked the baton that they named | A replacement checks it at its start, and whenever a leader asks whether it still waits. The rename then does the step again |
| A delete's first try was cut short, a step ran, and the second try succeeded. The step could have moved points to a device that was done. The Go client makes that second try by itself, so its user saw only a success | A step recorded its start only if a node was absent. But no node runs a delete between its tries | Every step records its start, which costs one more cut and one more change of the topology. The delete ends with 409 |
| A post to the old name, whose sender did not wait, lay in a paused node during a rename. It was then under neither name | The erasure's bar kept it out, as a delete's would | The bar of an erasure whose points were copied names no points |
| Such a post was also dropped by a replacement that did not cover its time | The bar named the widest range of all the replacement's series | The leader keeps the spans too |

**What stays.** A later leader knows only the widest range, from the log. A post that its sender also made through another node may be under both names after a rename, until that is run again.

**Tests.** `TestARenameErasesNoPointWhoseCopyWasDeleted`, `TestALateErasureOfARenameIsRefused`, `TestADeleteThatARenamePassedBetweenItsTriesSaysSo`, `TestARenameLosesNoWriteWhoseSenderLeft` and `TestAReplacementKeepsOutNoWriteBesideItsSpans`.
