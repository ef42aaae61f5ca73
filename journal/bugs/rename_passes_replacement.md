# A rename brought back points that a replacement had erased

State: fixed

**Found by** a tester, a model..

**How it showed.** A node was paused during a replacement, and a step of a rename did not wait for it. The replacement got 200, and the step then copied 1,000 erased points from its older snapshot. Release 0.6.0 does the same.

**Cause.** Only a delete asked whether a step had passed it.

**Fix.** Both ask `WasPassed`, and end with 409.

**Tests.** `TestAReplacementThatARenameDidNotWaitForSaysSo`, under the mutant `replacement-passed`.

**Cost.** None.
