# Idle cursors hold up other SQL statements

State: open

Covers: idle_cursors_hold_up_sql

**Found by** a tester of 0.7.0, a model.

**How it shows.** Sixteen connections fetch the first rows of a large table, and wait. A `SELECT` from a table of one row then takes 33 s, and gets `53000`.

**Cause.** A scan keeps its export open while nobody reads it. A node runs 16 exports for one client, and ends a stalled one only after 30 s.

**Fix.** None was tried. A scan would have to close its export when its reader pauses, and go on from there at the same snapshot.

**Test.** `TestAnIdleCursorKeepsNoExportOpen` is expected to fail. It shows the open export of one cursor, since the wait itself depends on real time.
