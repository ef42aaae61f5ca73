# A node that 0.4.0 had only begun to start was refused after an upgrade

State: fixed
Covers: first_start_killed_then_upgraded

**Found by** the model that tested the operator's tools in the third session, twice in random upgrades.

**How it showed.** A 0.4.0 node on an empty directory was killed in its first start. This release then exited on that directory with "has a log, but no file that says whose it is". Killing 0.4.0 as soon as its first segment appears repeats it.

**Cause.** 0.4.0 opens its log before it saves a topology, and has no `runs`. Any file in the log's folder counted as data of an unknown owner.

**Fix.** A directory with neither file counts as empty if its log can be read and holds nothing of any group (`raftlog.Blank`). 0.4.0 saves the topology before it starts a replica. A log with as much as a vote is still refused.

**Test.** `TestALogThatHoldsNothingNeedsNoOwner`.

**Cost.** None.
