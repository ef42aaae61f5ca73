# Small TLS writes on slow links were disconnected

State: fixed
Covers: new (caused by the limit on unfinished headers)

**Found by** The tester of the fixes to limits..

**How it showed.** Of 400 senders that each posted 15 kB at 8 kB/s, about half were disconnected with no answer.

**Cause.** Header bytes are counted below TLS. It gives up nothing until a record is whole, so a body in its header's record counted as header.

**Fix.** The connection follows where records end, and does not count the one that is arriving.

**Tests.** `TestABodyInItsHeadersTLSRecordIsNoHeader` failed without the fix. `FuzzRecordsAreFollowedInAnyPieces` covers the framing.

**Cost.** None.
