# A subfolder hid the folder that names a device

State: fixed

**Found by** a model that tested import.

**How it showed.** `turbine=T1/2024_03/data.csv` and `turbine=T2/2024_03/data.csv`, imported one after the other, went to the same series, with exit 0.

**Cause.** The check went up from the file only as far as the first folder that was neither a partition nor a bare date.

**Fix.** It looks at every folder of the path. One with a colon or a comma before its `=`, as a mounted share has, is no partition.

**Tests.** `TestALabelThatPartitionsAnyTableIsAskedFor`, seen to fail.

**Cost.** A table anywhere below a folder such as `run=7` needs a flag. One such as `ns:turbine=T1` [is overlooked](import_overlooks_title_or_folder.md).
