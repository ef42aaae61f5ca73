# A condition on text, inside and outside a subquery, dropped rows

State: fixed

**Found by** a tester, a model.

**How it showed.** The outer comparison never held, with no error.

**Cause.** The name was noted as settled for the whole statement, but only the subquery's condition was rewritten. The outer one stayed a test of an absent tag.

**Fix.** An outer comparison with a column of text, or with a field of text that the subquery compares, is refused by name.

**Tests.** `TestStatementsOnTextAgreeWithInfluxdOrNameTheCause`, in which a third of 3,000 statements failed before.
