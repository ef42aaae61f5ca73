# Import stored rows of another shape under the first headings

State: fixed
Covers: second_table_merged, extra_cell_shifts_values, blank_cell_shifts_spaced_columns, blank_tag_merges_devices, device_blocks_merged, unit_row_taken_for_headings, cr_file_with_one_lf_refused

**Found by** the tester of import and export, a model.

**How it showed.** Values landed in their neighbours' series, devices were merged, and units became names, all with exit 0. A file with CR line ends and one LF was refused. Leads of the same kind: two files of one name in one command, a tag with a no-break space, a row that starts with `#`, and settings with no headings.

**Cause.** A short row, an empty tag and a row of words between the data were notes at most. Headings were known again only by the time's heading.

**Fix.** Widths are compared over the whole file (`shape.go`). A row between data must repeat the top, less its dates, or be a plain comment, a total or a bad row of data (`breaks.go`). Empty and look-alike tags stop it (`tags.go`). A row with a time's format or with units, below another full row, is a doubt. CR ends lines if lone CRs outnumber LFs. `--ragged-rows`, `--empty-tag` and `--no-headings` settle what no flag could.

**Test.** `TestRowsHaveOneShape`, and the property test.

**Cost.** Files with ragged rows, optional tags, or remarks of several cells between the data need a flag.

**What failed.** The property test found three holes in the first version. A second row of headings with a column `Zone` passed for a setting. A short row passed if only a comment seemed to be missing, although it still ended in an empty cell. And a file whose second half had another delimiter was read by that one, without headings.
