# An offset was read as a missing part of the date

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** Under `2006-01+02:00`, points were 26 hours late, with exit 0.

**Cause.** A month or day after a sign was refused only if the layout had another.

**Fix.** A layout is refused if it ends in a month or day that may be an offset.

**Tests.** `TestAnOffsetIsNoMissingPartOfTheDate`, seen to fail.

**Cost.** The offset must be written `-07:00`. A layout may not end in a date that plus signs join, unless the year is last.
