# Two of the page's test files took the same ports, and the run hung

State: fixed
Covers: new (in the tests only)

**Found by** A full run of CI..

**How it showed.** One file's cluster did not start, with "address already in use", and its process never ended.

**Cause.** Files run side by side. Each chose free ports among 900, and let go of them before its cluster started. The browser that was starting meanwhile was then never closed.

**Fix.** A file holds the last port of its block while its cluster runs. The browser starts after the cluster.

**Tests.** None of its own. The race was seen once, and the whole suite passes with the fix.

**Cost.** None.
