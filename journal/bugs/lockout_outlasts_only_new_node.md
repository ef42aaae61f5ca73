# A restore's lockout outlasted the only upgraded node

State: fixed
Covers: lockout_outlasts_only_new_node

**Found by** a model that tested the fixes to standbys, before their release.

**How it showed.** All writes got 503 for good.

**Cause.** Release 0.6.0 ends no lockout.

**Fix.** A restore has one only from cluster version 6.

**Tests.** `TestARestoreKeepsNoWriteOutWhileNodesCanGoBack`, under `lockout-version`.

**Cost.** Until then a restore may begin beside a first write, which it keeps.

**What went wrong.** An order to follow still has one at version 5, as it would erase that write. If all upgraded nodes fail in it, writes wait until one is back, or until `standby promote`, as their error says.
