# A restart just after an override stopped the control group

State: fixed

**Found by** the lead, a model, from a tester's lead..

**How it showed.** Two of five nodes were overridden, and a third was restarted within about 0.1 s. The cluster then waited until a second override.

**Cause.** A group that keeps its majority is not restarted. The command returned before such a group had dropped its lost voters.

**Fix.** It waits for that, for up to 10 s.

**Tests.** `TestANodeMayRestartAsSoonAsAnOverrideEnds`, which failed on six seeds of six.

**Cost.** An override takes a little longer.
