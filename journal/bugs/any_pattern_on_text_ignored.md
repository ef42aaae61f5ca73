# A pattern for any text was ignored on a field

State: fixed

**Found by** a tester, a model.

**How it showed.** `mode =~ /.*/`, which Grafana sends for "All", kept the rows that had no mode.

**Cause.** Such patterns need no tag, and so were never looked up as fields either.

**Fix.** They are looked up like any other comparison, and only spared the error for an unknown name.

**Tests.** `TestStatementsOnTextAgreeWithInfluxdOrNameTheCause`, in which a third of 3,000 statements failed before.

**Cost.** One look-up of those names for a statement with such a pattern.
