# The Go client could not always resume an export

State: fixed
Covers: export_restarts_from_zero, export_slow_consumer

**Found by** the models that tested lasting outages, and clients and connectors.

**How it showed.** Over a link that dropped every 4 s, each resume sent the same first 4 MB, and the fourth gave up. And a slow consumer whose node was killed near the end found its snapshot expired.

**Cause.** A resume could not say where it had come to. Only the serving node renewed the snapshot, and only until its last byte was in the socket.

**Fix.** A resume names its last point in the URL, which older nodes ignore, so the client skips by series and time and not by count. The client renews the snapshot every 10 s.

**Tests.** `TestAnExportGoesOnAfterAPoint`, `TestAnOpenExportRenewsItsSnapshot` and `TestARenewedSnapshotOutlivesItsTime`, under the mutants `export-after`, `export-renew` and `export-hold`, and `TestAResumeNamesItsLastPoint`.

**Cost.** A request every 10 s for each export of the Go client.
