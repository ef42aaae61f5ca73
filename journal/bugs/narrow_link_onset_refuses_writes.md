# Writes are refused for a moment as a link begins to lose large packets

State: open
Covers: narrow_link_onset_refuses_writes

**Found by** the model that tested the fix of large_packets_lost.

**How it showed.** At each onset, 4 or 5 writes through healthy nodes got `overloaded`. All is well once the leads have moved.

**Cause.** The verdict on the link takes over 2 s, and the door takes the stalled writes for a queue after 0.8 s.

**Fix.** None was built. Counting a sounding that is under way as an outage would also open the door in a real overload, where calls are late too and soundings run.

**Tests.** `TestNoWriteIsRefusedAsALinkNarrows` is expected to fail, and was seen to.

**Cost.** None.
