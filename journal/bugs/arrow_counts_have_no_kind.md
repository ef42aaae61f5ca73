# In Arrow, the counts of a field's numbers and text looked alike

State: fixed

**Found by** a model that tested release 0.7.0 before it came out, comparing Arrow with JSON.

**How it showed.** An aggregate of `count` brings both kinds of a field. In Arrow those were two rows with the same name and labels, and nothing said which was the text.

**Cause.** Only `first_text` and `last_text` told a row's kind.

**Fix.** An aggregate of only `count` and `coverage` has the column `type`. It has it whatever the data, so that pages have the same columns.

**Tests.** `TestCountsOfAFieldsNumbersAndTextCanBeToldApart`.
