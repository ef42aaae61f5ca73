# Late writes and deletes fail while a leader is cut off from a window's holders

State: open

**Found by** a tester (a model), on real processes.

**How it showed.** One of five nodes was cut off from three others, and still reached a follower of a group that it led. Live writes went on. Late writes and deletes in a window that those three held got 503 through every node, as long as the cut lasted.

**Cause.** A leader's look-ups in slices (internal/storage/holder/probe.go) call the holders directly. Only calls to a leader take a detour (internal/replication/route/detour.go), and a leader that cannot reach holders does not hand over.

**Fix.** None yet. One worked, but was left out, as other tests of overload were failing, with or without it, when it was ready: a look-up whose holders are all silent is made again through the group's members (`Router.AnyPath`). It passed the test at 200 seeds, and the tester's script. `scatter` must not take a relayed answer for word from the holder, or writes still fail at 6 seeds of 20. Merges, and fetches of whole files, call holders directly too.

**Tests.** `TestNoLateWriteFailsWhileALeaderIsCutOffFromHolders` (internal/sim/overload) is expected to fail. Every late write failed, at 6 seeds of 6. It sends no delete.

**Cost.** None.
