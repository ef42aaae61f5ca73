# Replacements and imports failed while a leader was cut off from a window's holders

State: fixed

**Found by** a tester (a model), who tried the fix of [half_cut_leader_fails_late_writes](half_cut_leader_fails_late_writes.md).

**How it showed.** With the same cut, `import --replace` of 20 points exited 1 after 245 s, and a plain import of 120,000 was not done in a minute.

**Cause.** Only look-ups took the detour. Files travel directly, and the leader kept its lead.

**Fix.** A node that reaches two others only through a peer gives up its leads, and asks for none while that lasts. That covers each kind of call, which detours would have had to do one by one. It waits for cluster version 6.

**Tests.** `TestALeaderThatIsCutOffFromHoldersGivesWayUntilThatIsMended`, under `half-cut-leads` and `half-cut-leads-again`. The test of the detour now also runs with a leader that does not give way.

**Cost.** A node that misses two others sends up to eight pings every 2 s, or every 10 s in a large cluster.
