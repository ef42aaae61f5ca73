# A chart waited 2 s for a holder that had just paused

State: fixed
Covers: read_waits_for_paused_holder

**How it showed.** In one of 90 simulated losses of a zone, a read took 2.01 s.

**Cause.** It needed a manifest from another node. That transfer had the patience of a repair.

**Fix.** A transfer for which a request waits goes to the next holder as soon as its own counts as down.

**Tests.** `TestARequestDoesNotWaitForAPausedHolder`.
