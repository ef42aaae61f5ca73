# Two comments together filled a table's empty cells

State: fixed

**Found by** a model that tested import, as a lead.

**How it showed.** `#default limits: 10, 50` beside `#group,North,x` stored 50 in each gap, and so did `#default,50` alone. No release had this.

**Cause.** A comment counted as an annotation by its first word.

**Fix.** A table is annotated only if a cell of its annotations is a type or a boolean, or its headings are InfluxDB's.

**Tests.** `TestAPlainCommentGivesNoDefaults`, seen to fail.

**Cost.** None.
