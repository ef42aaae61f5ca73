# During an upgrade, a copy ends the nodes of a working original

State: partly fixed
Covers: copy_in_held_upgrade_ends_original

**Found by** the model that tested earlier fixes in the fourth session.

**How it showed.** All nodes ran the new release under `admin upgrade --hold`. A copy captured a returning member, which answered with 32 of 64 acknowledged points, and the three originals exited with 3.

**Cause.** Callers were checked only once the cluster's version had risen.

**Fix.** They are checked whenever the node's topology shows every member on the new release. A node that goes back stops the checks as soon as the topology records that.

**What stays.** Nothing is checked while a member, even a dead one, last ran an older release, nor by a returning member whose topology is from such a time.

**What was tried.** Checking beside an older release, in the third session. Such a node talks to both processes of a member, so a refusal [let two sides acknowledge writes](replaced_node_refuses_to_yield_in_upgrade.md). The present rule was not tried there: it cannot ask such a node who leads, or whom it has accepted.

**Tests.** The held version in `TestWhoIsTakenForACopy`, and `TestACopyBesideAnOlderRelease`, which is expected to fail.
