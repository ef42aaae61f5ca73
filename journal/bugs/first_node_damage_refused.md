# The first node of a cluster that grew refused to start over a damaged log

State: fixed
Covers: new (also in 0.4.0)

**Found by** The tester of the fixes to copies and removals..

**How it showed.** One node grew to three. With one zeroed sector in its log, it exited with "no other node has a copy", though both peers had everything.

**Cause.** The node took the voters from what it could read before the damage, and from checkpoints. Both dated from when it was alone. Conversely, a lone node that could read nothing set its log aside.

**Fix.** The saved topology decides: the node refuses if a group has no other replica there.

**Tests.** `TestDamage/is repaired on a founder that was alone` failed without the fix.

**Cost.** The topology alone was not enough: see dead_joiner_only_log_set_aside. For a `log/` that is missing altogether, see lone_node_without_log_hangs.
