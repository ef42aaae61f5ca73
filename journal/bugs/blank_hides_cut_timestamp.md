# A blank after a cut timestamp made it pass for whole

State: fixed

**Found by** a model that tested import, as a lead.

**How it showed.** Line protocol that ended in `17000004 ` stored a point in 1970.

**Cause.** Any white space counted as the end of a line.

**Fix.** Only a line break does.

**Tests.** `TestABlankDoesNotEndACutTimestamp`, seen to fail.

**Cost.** None.
