# A label with U+FFFD failed a paged report

State: fixed

**Found by** a tester, a model..

**How it showed.** One such device failed the fleet's report. So did `within`, and a token's scope.

**Cause.** Narrowed selectors were spelled by the library, which leaves that character bare, though its parser refuses it so.

**Fix.** They are spelled as series are.

**Tests.** `TestNarrowingKeepsAReplacementCharacter`, seen to fail.

**Cost.** None.
