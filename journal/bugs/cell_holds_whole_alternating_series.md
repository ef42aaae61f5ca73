# Three nodes of a cell stored all of a series that skips every other window

State: fixed
Covers: cell_holds_whole_alternating_series

Found by a tester of release 0.6.0, a model.

**How it showed.** With devices placed by a label on twelve nodes, three nodes each had all 60 slices of such a series.

**Cause.** A cell's two halves take the windows in turn, and nothing corrected that, as it does without cells.

**Fix.** A group's leader looks for a series of eight windows or more that one node has whole, by the holders that its slices really have. The control leader then sends one of its windows to the next cell, or back from there. This waits for cluster version 6.
Six nodes allow nothing else: if neighbouring windows share no node, the halves must alternate. Drawing each window's holders afresh would have cost the group its cell for the sake of one series.

**Tests.** `TestNoNodeOfACellKeepsASeriesThatSkipsWindows`.

**Cost.** A chart over such a window calls up to three more nodes. The search visits every run of a group whose slices have changed, in a thousandth of the time.
