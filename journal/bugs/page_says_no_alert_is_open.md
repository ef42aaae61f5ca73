# The page said that no alert was open, without knowing

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** With two nodes of three down, the list read "No alert is open", and older alerts kept ageing. A reader with a scope got the same words while the token of a rule was revoked.

**Cause.** The page ignored the answer's `until`. It learned of stopped rules only from the list of rules, which hides others' rules from such a reader.
The new test showed a third cause: with the other two nodes paused, the one that was left still answered as a leader a minute later, so there was no `until` at all.

**Fix.** The list of alerts says itself whether it is whole. `unevaluated` is set if a rule whose selectors may overlap the caller's scope is stopped, idle, new or over 8 s late, and a late one also sets `until`.
The page claims that none is open only with neither, and for 15 s after it asked. A flag was chosen over the rules' names and reasons, which such a reader may not know.

**Tests.** `alerting.test.ts`, `TestANodeThatIsCutOffPassesNoOldAlertsForCurrentOnes` and `TestASetMayOverlapAllButWhatItPlainlyExcludes`.

**Cost.** No further request. A rule that picks its devices by another label than the scope does may warn a reader whom it does not concern.
