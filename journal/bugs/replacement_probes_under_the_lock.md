# A replacement's look-ups hold the state's lock

State: fixed

**Found by** a reader of the code, a model.

**Cause.** Each step of a replacement was prepared like a write, to learn its span and its new series. That also made the probes of the duplicate check: under the lock it unpacked every column that lay on stored points, and it fetched the manifests of old slices.
A replacement nearly always lies on stored points, and never sends those probes.

**Fix.** `State.Describe` goes through the part's names and times alone.

**Test.** `TestAReplacementsPartIsDescribedWithoutItsFiles`.
