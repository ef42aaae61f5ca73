# A chart whose copy of a run was dropped fetched the whole file

State: fixed
Covers: new

**Found by** the whole job. Release 0.5.0 has the same code.

**How it showed.** In some bursts the widest charts took 3 to 5 s on nodes that were half idle, while the host wrote 300 to 700 MB a second in place of 30. Nodes asked each other for chunks of files with no seal or repair under way.

**Cause.** A gateway plans a piece for itself if it has copies of its runs. It could drop one before the chart's last round, above all when it became short of cache and gave up most of them. Its worker then fetched the run's whole file.
The slower charts were, the likelier that was, and the fetches made them slower.

**Fix.** A chart pins the copies that it has planned on.

**Tests.** `TestCopiesOutlastTheChartsThatCountOnThem`, which fails under `unpinned-copies`.

**Cost.** When the copies' limit falls, they stay above it until the running charts have ended.
