# A write that was kept for a sender that had left lost its long strings

State: fixed
Covers: new

**Found by** reading. It was never released.

**Cause.** A kept write is held as a part, and is put into a new batch for each try. That copied the codes of its text, and not the strings that long codes stand for.

**Fix.** `Builder.AddPart` copies both.

**Test.** `TestAKeptWriteKeepsItsLongStrings`.
