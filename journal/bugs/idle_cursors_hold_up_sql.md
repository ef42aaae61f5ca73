# Idle cursors hold up other SQL statements

State: fixed

Covers: idle_cursors_hold_up_sql

**Found by** a tester of 0.7.0, a model.

**How it shows.** Sixteen connections fetch the first rows of a large table, and wait. A `SELECT` from a table of one row then takes 33 s, and gets `53000`.

**Cause.** A scan keeps its export open while nobody reads it. A node runs 16 exports for one client, and ends a stalled one only after 30 s.

**Fix.** An export stays open only while its rows are being read. After half a second without a reader, the scan hangs up. It later goes on after its last point, at the same snapshot, as it does when a node fails.
Only a scan of one field was affected, as the others read a whole page before they give a row. A reader that keeps up pays a timer for each piece of a series. One that pauses pays a new request each time.

**Test.** `TestAnIdleCursorKeepsNoExportOpen` pauses three times, beside writes, and checks every row.
