# Writes were refused for a moment as a link began to lose large packets

State: fixed
Covers: narrow_link_onset_refuses_writes

**Found by** the model that tested the fix of large_packets_lost.

**How it showed.** At each onset, 4 or 5 writes through healthy nodes got `overloaded`. All was well once the leads had moved.

**Cause.** The verdict on the link takes over 2 s, and the door took the stalled writes for a queue after 0.8 s.

**Fix.** A gateway whose calls to a group have had no answer for 0.4 s exchanges an echo with the leader itself (internal/replication/consensus/blocked.go). If that takes 0.2 s more than four times another node's, the door hears of an outage.
We did not count every sounding as an outage. In a real overload calls are late too, but some are answered, and all echoes are slow.

**Tests.** `TestNoWriteIsRefusedAsALinkNarrows` was expected to fail. `TestALinkThatStillAnswersIsNoOutage` covers a link that a flood has filled. The tester's script then stored 144 of 144 writes.

**Cost.** While a group answers nothing, a gateway has one such echo under way, and a witness's.

**Limits.** A gateway that has no replica has no witness.

**What went wrong.** The first try asked only about leaders that answer pings. It passed the simulation and failed the script, as pings hang behind the lost packets on a real connection. The test's second seed models that.
