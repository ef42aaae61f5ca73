# JDBC reads a very small numeric wrongly

State: fixed

**Found by** the tester of clients.

**How it showed.** From its sixth run, when JDBC asks for binary results, a prepared statement's mean of 1e-17 was read as -8.4e-18.

**Cause.** The library that encodes a numeric leaves groups of zeros at its ends. PostgreSQL reads those, but never sends them, and JDBC's decoder relies on that. Our test had only PostgreSQL read our form.

**Fix.** The zeros are dropped.

**Test.** `TestFormsAreReadAndWrittenAsByPostgreSQL` compares a numeric's bytes.
