# A bulk write kept a core busy after its sender had left

State: fixed
Covers: bulk_spins

**Found by** the model that tested crashes and limits.

**How it showed.** 14 MB of Arrow, whose 200,000 rows all viewed the same 600,000 NaNs, kept a core busy for as long as it was watched.

**Cause.** The limit on a batch counted its bytes, and not what its rows showed. Refusing points took no turn, and never looked at the request.

**Fix.** The limit also applies to the rows spelt out, with their names and labels. A stream waits for a turn every 10 ms, and ends within about a second of its sender's leaving.

**Tests.** `TestRowsThatShareTheirPointsCountInFull`, `TestRefusingPointsEndsWithTheRequest` and `TestABulkWriteEndsWhenItsSenderHasLeft`.

**Cost.** A batch whose views show over 33 million points gets 400, and its earlier rows may be stored. A sender that closes its connection without waiting for the answer loses what is not stored a second later.

**What went wrong.** Looking at the request's context is not enough: net/http ends it only once the whole body has been read. The socket is asked too.
