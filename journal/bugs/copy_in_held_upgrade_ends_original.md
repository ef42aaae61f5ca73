# During an upgrade, a copy ended the nodes of a working original

State: fixed
Covers: copy_in_held_upgrade_ends_original

**Found by** the model that tested earlier fixes.

**How it showed.** Under `admin upgrade --hold`, a copy captured a returning member, which answered with 32 of 64 acknowledged points, and the three originals exited with 3.

**Cause.** No caller was checked while any member had last run 0.4.0 or earlier. Such a node talks to both processes of a member, so a refusal [let two sides acknowledge writes](replaced_node_refuses_to_yield_in_upgrade.md).

**Fix.** Those releases [no longer run beside this one](../dropping-old-versions.md). [Sites](../stated-membership.md) keep a copy out at any cluster version. A process of 0.5.0 names none, so an upgraded node admits it only where its topology or its seeds have that member.
A node that has yet to be upgraded behaves as that release did.

**Tests.** `TestAProcessWithNoSiteIsAdmittedOnlyWhereItIsKnownToBe`, with the mutant `copy-without-site`, and `TestACopyCapturesNoUpgradedMember`, which needs a program of 0.5.0 in `SHARDLINE_OLDER`.
