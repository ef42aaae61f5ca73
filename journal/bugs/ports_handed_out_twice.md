# Two tests were given the same ports

State: fixed
Covers: new

**Found by** CI, which refused the first session's hand-in for it.

**How it showed.** `TestOnlyOneCopyOfADirectoryRuns` failed, as all three of its nodes ended with "address already in use".

**Cause.** `FreePorts` drew ports at random and probed them, but reserved nothing. A port looked free to every other test until its node listened, and again whenever a test had killed that node. The test against influxd did the same with a port from the range of outgoing connections.

**Fix.** `FreePorts` holds a UDP socket at each port's number until its process ends, and passes over ports that are so held. This works across processes and leaves no file behind. The test against influxd uses it too.

**Tests.** `TestNoPortIsHandedOutTwice` failed without the fix.

**Cost.** One descriptor for each port, in tests and in `bench`.

**What went wrong.** Two neighbouring causes were mended in the first session (port_probe_inherited, page_tests_share_ports). The second was this very mistake in the page's tests, and I did not look for it in Go's.
