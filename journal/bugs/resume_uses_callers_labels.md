# A resumed Go export lost points if the caller had changed the labels

State: fixed
Covers: new (caused by the fix of export_restarts_from_zero)

**Found by** The tester of the fixes to limits, which also took the second fixes to import and clients..

**How it showed.** A program added a label to each piece. After one broken connection, the export ended with `io.EOF` after 587,380 of 1,000,000 points.

**Cause.** The resume named its last point by the map that the caller had been given.

**Fix.** It names it by the series that the node sent.

**Tests.** `TestAResumeIgnoresWhatTheCallerDidToTheLabels` failed without the fix.

**Cost.** None.
