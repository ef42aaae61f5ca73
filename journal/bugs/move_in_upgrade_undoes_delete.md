# Erased points came back if devices moved during an upgrade

State: fixed

**Found by** the model that tested the fix of [left_write_undoes_delete_after_move](left_write_undoes_delete_after_move.md).

**How it showed.** That bug's case, with one of five nodes still on 0.6.0, brought back 10 of 20 points.

**Cause.** A leader of 0.6.0 neither gives nor takes a record of bars, and nothing held rounds back.

**Fix.** Until every member runs 0.6.1, `admin place-by` is refused, no round is begun, and upgraded leaders take no part in one that an older node begins. A round whose groups are all led by 0.6.0, like its control group, still has that release's fault.

**Tests.** `TestNoDeviceMovesWhileANodeWouldLeaveItsErasuresBehind` fails under the mutant `bars-mixed-move`.

**Cost.** Balancing, a change of label, and a full restore that must adopt a map wait for the last node to be upgraded or removed.

**What failed.** The first fix took it to be enough that a mixed cluster did no worse than 0.6.0. Waiting for the cluster's version was dropped on paper: under a long hold, a new farm could fill its group's index.
