# A recall from a hung store held up the removal of a node

State: fixed
Covers: hung_recall_holds_up_removal

Found by a model, from a tester's lead.

**How it showed.** With MinIO paused and `--off` pending, `admin remove` had not ended after 100 s. It now takes 7 s.

**Cause.** A removal waits for the jobs that count on its node, and a recall may wait for the store for over 15 minutes.

**Fix.** A recall ends its job when the nodes that take files change, and logs the slices that it has brought. The next job chooses holders anew.

**Tests.** `TestARecallThatWaitsForAStoreHoldsUpNoRemoval`.

**Cost.** Up to four slices of each group are read again.
