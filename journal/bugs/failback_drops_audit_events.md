# Going back to the first site left out the second's audit events

State: fixed
Covers: failback_drops_audit_events

**Found by** a tester, a model.

**How it showed.** A followed B, which had been its standby. A's trail never got an export that had been made from B in that time.

**Cause.** A standby added only the events after the last that it had, so as not to bring back those that had made way. B's own lay between those that it had copied.

**Fix.** It adds all that it lacks. If they do not fit, it leaves out the earlier ones that are older than its next event to go.

**Tests.** `TestATrailGetsAllEventsButThoseThatHaveMadeWay`, under `trail-made-way`.

**Cost.** None.
