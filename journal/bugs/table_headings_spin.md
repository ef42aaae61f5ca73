# A table's headings kept a core busy

State: fixed

**Found by** a model that tested release 0.6.0.

**How it showed.** 9,900 labels that differ only in case kept a core busy long after the sender had left.

**Cause.** The n-th such label got its prefix n times, and each try searched all labels.

**Fix.** After eight prefixes a heading gets its label's number, and labels are looked up in a set. A table's columns draw on the request's meter. The script's requests are answered, at 48 MiB. 30 at once as Arrow peak at 98 MiB.

**Tests.** `TestLabelsThatDifferOnlyInCaseGetShortHeadings` and `TestATablesColumnsDrawOnTheMeter` fail under their mutants.

**Cost.** Headings change from the tenth label that differs only in case.
