# A zone in the time's heading overruled titles on summer time

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** Under `Time (Europe/Berlin)`, the title `DST: disabled` was passed over, and July was stored an hour early.

**Cause.** Only a few wordings of a denial were known.

**Fix.** Any title or comment that mentions summer or standard time stops the import, unless it plainly says that summer time is on.

**Tests.** `TestATitleOnSummerTimeIsHeldAgainstTheHeading`, seen to fail.

**Cost.** A harmless remark on summer time needs `--timezone` too.
