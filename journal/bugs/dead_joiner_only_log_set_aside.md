# A sole voter with a dead joiner set its only log aside

State: fixed
Covers: new (caused by the fix of first_node_damage_refused)

**Found by** The tester of the last fixes to members and damaged logs..

**How it showed.** A second node died as it joined a lone one, whose log was then damaged. The node renamed the log, said that it would be rebuilt from peers, and answered 503 for good.

**Cause.** The topology names a joiner before it votes.

**Fix.** `0-synced` exists only while the node is some group's only voter. A node that has it refuses too.

**Tests.** `TestDamage/stops the only voter whose joiner never came` failed without the fix.

**Cost.** None.

**What went wrong.** The first fix saw this window, and took it to last seconds. It lasts as long as the joiner is dead.
