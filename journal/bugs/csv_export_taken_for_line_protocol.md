# A CSV export was taken for line protocol

State: fixed
Covers: csv_export_taken_for_line_protocol

**Found by** the model that tested clients and connectors in the third session.

**How it showed.** If a series' first label had a space in its name, `import` refused every row of the export.

**Cause.** Such a row starts as a line of line protocol does, and the rows were looked at before the headings.

**Fix.** A file that starts as an export does is a table.

**Tests.** `TestACSVWhoseLabelsHaveSpacesIsNoLineProtocol` failed without the fix.

**Cost.** None.
