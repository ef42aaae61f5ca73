# A resume's URL could be too long for a proxy

State: fixed
Covers: resume_url_too_long

**Found by** the model that tested the fixes to import and clients, in this round.

**How it showed.** Behind nginx, an export that broke in a series with 8 KB of labels got 414. The fix of export_restarts_from_zero had caused it.

**Cause.** The URL names the last point's whole series.

**Fix.** A URL that would be too long leaves it out, and the client skips what it already has.

**Tests.** `TestAResumeKeepsItsURLShortEnoughForAProxy`, which failed before.

**Cost.** None.
