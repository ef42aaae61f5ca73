# A subquery's rows were lost where its text was null

State: fixed

**Found by** a tester, a model.

**How it showed.** `SELECT mode FROM (SELECT power, mode ...)` lacked them, so `LIMIT` picked others.

**Cause.** The column was looked up with the mark of text, and not found.

**Fix.** A list that names text marks the rows too.

**Tests.** `TestStatementsOnTextAgreeWithInfluxdOrNameTheCause`, in which a third of 3,000 statements failed before.
