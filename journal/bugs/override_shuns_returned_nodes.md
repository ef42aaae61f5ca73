# Running an interrupted override again left groups on one replica for a minute

State: fixed
Covers: override_shuns_returned_nodes

**Found by** a model that tested the third session's code, as a lead. The simulation repeated it in 5 of 6 seeds.

**How it showed.** An override was interrupted, and the lost nodes came back. The groups that it had restarted did not take them back for a minute, even when it was run again.

**Cause.** An heir gives the lost nodes no place for `shunFor`, so that none becomes a voter just before it is removed. Nothing ended that when the removal was called off.

**Fix.** An override that finds a named node answering tells every member, and the heirs stop shunning that node.

**Test.** `TestRerunOfAnOverrideTakesBackTheNodesThatAnswer`.

**Cost.** One call to each member in such an override. Until it is run again the minute still holds, as an heir cannot tell an interrupted override from a slow one.
