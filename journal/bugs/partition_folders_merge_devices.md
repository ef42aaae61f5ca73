# A partitioned table lost its devices

State: fixed

**Found by** a model that tested import.

**How it showed.** `turbine=T1/data_0.csv` and `turbine=T2/data_0.csv` went to the same series, with exit 0.

**Cause.** Only a table with a column of names was held against its folders, and any value of the label satisfied that check.

**Fix.** Every table without selectors is, and `--label` must have the folder's value. Folders for periods, such as `year=2024`, need no label.

**Tests.** `TestALabelThatPartitionsAnyTableIsAskedFor`, seen to fail.

**Cost.** A table in a folder such as `run=7` needs a flag.
