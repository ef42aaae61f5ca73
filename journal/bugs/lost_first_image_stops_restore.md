# The loss of group 0's image stopped a whole restore

State: fixed
Covers: lost_first_image_stops_restore

**Found by** a model that tested release 0.6.0.

**How it showed.** No point came back, though the other 15 groups were sound.

**Cause.** That image also has the registry, whose restore returned the damage as an error.

**Fix.** It is named as a problem, and the restore goes on.

**Tests.** `TestEveryCommandAgainstEveryFaultOfAnObject`.

**Cost.** None.
