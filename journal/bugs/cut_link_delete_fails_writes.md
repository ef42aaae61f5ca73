# Beside one cut link, deletes made plain writes fail

State: fixed
Covers: cut_link_delete_fails_writes (a regression of the fix of K9, never released)

**Found by** the model that tested that fix.

**How it showed.** With one link cut and one delete a second, of other series, 19 writes got 503 in 30 s.

**Cause.** A leader asks the gateway of an overtaken write whether it still waits. The gateway had found a way round the link, but the leader had never had reason to look for one.

**Fix.** After 100 ms without a yes, the question also goes through the group's other members.

**Tests.** `TestDeletesFailNoWriteBesideACutLink` failed without the fix.

**Cost.** Such a write takes 100 ms longer.
