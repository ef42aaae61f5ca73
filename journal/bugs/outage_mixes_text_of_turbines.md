# An outage mixed the text of two turbines

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** Under `power,power,status,status` and `T1,T2,T1,T2`, the status of whichever turbine had no power went to one series. Captions merged over three sensors were joined only in an outage.

**Cause.** A heading counted as repeated only beside a column with numbers, and captions had to cover half of those columns.

**Fix.** The columns are also named as if the empty ones had numbers, and the file is refused if that changes a name.

**Tests.** `TestAnOutageRenamesNoColumn`, and `TestANameThatHangsOnAnEmptyColumnIsAskedFor`, seen to fail.

**Cost.** Such a file needs a mapping. [One case was fixed later](twin_of_words_renames_lone_column.md).

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
