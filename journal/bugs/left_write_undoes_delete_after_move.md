# A post whose sender had left undid a delete of named series after a move

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Points that also lay in a paused node's sockets were deleted by their series' names, or replaced. The devices moved, the node woke, and the points were back.

**Cause.** Such an erasure goes only to the device's group, and its bar stayed there.

**Fix.** That of [late_write_undoes_erasure_after_move](late_write_undoes_erasure_after_move.md).

**Tests.** `TestAnErasureKeepsOutJustTheEarlierPostsThatItNames` fails under the mutant `bars-inherited`.

**Cost.** None of its own.
