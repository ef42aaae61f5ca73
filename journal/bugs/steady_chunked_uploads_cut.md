# Chunked uploads that were never silent were disconnected on a full node

State: fixed
Covers: new (caused by the fix of stalled_senders_take_all_places)

**Found by** The tester of the last fixes to connections, clocks and import..

**How it showed.** Of 1,000 senders at 10 kB/s on a node with 768 places, 232 were disconnected with no answer.

**Cause.** One read of a chunked body lasts until its buffer is full, and all of it counted as silence.

**Fix.** Any bytes from the network renew the wait.

**Tests.** `TestAChunkThatKeepsComingIsNoSilence` failed without the fix.

**Cost.** None.
