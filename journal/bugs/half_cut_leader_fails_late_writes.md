# Late writes and deletes failed while a leader was cut off from a window's holders

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** One of five nodes was cut off from three others, and still reached a follower of a group that it led. Live writes went on. Late writes and deletes in a window that those three held got 503 through every node, as long as the cut lasted.

**Cause.** A leader's look-ups in slices (internal/storage/holder/probe.go) called the holders directly. Only calls to a leader took a detour (internal/replication/route/detour.go), and a leader that cannot reach holders does not hand over.

**Fix.** A look-up whose holders are all silent is made again, both directly and through the members of the group that wrote the file (`Router.AnyPath`). A first try took a relayed answer for word from the holder, and still failed writes at 6 seeds of 20: hence `scatter.Reply.Relayed`.
Whole files still travel directly, so such a leader now also [gives way](half_cut_leader_fails_replacements.md).

**Tests.** `TestNoLateWriteFailsWhileALeaderIsCutOffFromHolders` (internal/sim/overload) failed at 6 seeds of 6, and now passes 200. Only the tester's script sends a delete too.

**Cost.** Only while all holders of a file are silent: up to three more calls for each, and about 100 ms more for each before a look-up fails.
