# A condition on a skipped string passed for true

State: fixed

**How it showed.** With strings skipped, `WHERE quality != 'bad'` let every row through, and `quality = 'good'` none.

**Cause.** The name was taken for a tag that no series has, which is empty.

**Fix.** A `SELECT` refuses a name that is compared with text, unless it is a tag of the measurement or has `::tag`. [Why no record is kept of what was skipped](../series-types.md#conditions-on-strings-that-were-not-stored).

**Tests.** `TestAConditionOnTextThatIsNotStoredIsRefused`.
