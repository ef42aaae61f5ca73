# Import gave one turbine's column to another

State: fixed
Covers: three_heading_rows_mix_sites

**Found by** a tester of release 0.7.0, and the tester of the clients.

**How it showed.** With each turbine's name centred over its columns, T2's power was stored as `T1 power`. With rows for site, turbine and signal, the columns were only numbered, so two files that listed the sites in other orders shared series. Both exited with 0.

**Cause.** A caption held from its own cell to the next, whatever blocks that made. If no neighbouring row made the names distinct, all other rows were dropped.

**Fix.** Headings that repeat load with no flag only if one row has all the captions, and those fall into equal blocks. See [import-asks](../import-asks.md#names).

**Tests.** `TestNoColumnGetsTheCaptionOfAnother` and `TestNoRowOfHeadingsIsLeftOut`. Two older cases with unequal blocks now pass `--heading-line 1,2`, and want the same names.

**Cost.** Sound files whose captions span unequal blocks need that flag.
