# Two strings with one hash counted as equal

State: fixed
Covers: new

**Found by** the author of text, a model, which searched for such a pair for 12 minutes of a core.

**How it showed.** `1efeae6b4edbcd18`, written at a time that held `4b047ba61b0cca8a`, got 204 as a replay. The two passed each other's conditions, and counted as one distinct value.

**Cause.** A long string was compared by its code, which is 63 bits of its SHA-256.

**Fix.** Codes are compared only within [one book](../series-types.md#what-stands-for-a-string), where each stands for one string. A merge and a fetch of strings also skip erased points, whose times a twin may have taken.

**Test.** `TestTwoStringsOfOneCodeDifferInEveryWriteAndQuery`. Half the clients of `TestTextUnderFaults` write the pair.
