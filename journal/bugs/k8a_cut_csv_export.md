# Exports that were cut or damaged imported, and sound ones did not

State: fixed
Covers: k8a_cut_csv_export, parquet_export_many_labels

**Found by** the project's own records, and the testers of import and export and of the operator's tools, both models.

**How it showed.** The first 7 rows of a CSV export imported as whole. A Parquet export with over 128 label names in all, and a CSV export of no points, were refused. Some flipped bits in a Parquet export went unseen.

**Cause.** CSV had no end mark. Null labels counted towards a series' limit. Parquet's checksums leave out its footer.

**Fix.** A CSV export quotes the times of its first and last rows, and import refuses one with the first mark and not the last. Null labels are dropped. A Parquet export's metadata has a checksum of its series and points.

**Test.** `TestNoCutCSVExportImports` cuts at every byte. `TestExportsOfNoPointsAndOfManyLabels`, `TestADamagedParquetExportGivesEveryPointOrNone`.

**Cost.** A program that splits CSV without minding quotes sees them in two rows. Exports that earlier releases wrote have no marks, and import as before.

**What failed.** A comment or a count is a bad row to most readers, a blank line is an empty record to Python's, and a special line end does not survive a copy in text mode. Quotes are the one mark that CSV itself says means nothing.
