# Writes fail until a leader with a thin link has lost its leads

State: fixed
Covers: thin_link_onset_fails_writes

**Found by** a fixer, a model, whose part was links. It is what remains of [thin_link_keeps_regaining_leads](thin_link_keeps_regaining_leads.md), in that script.

**How it showed.** As one node's link was policed to 200 kB/s, 2 of the first 64 writes through other nodes got `unavailable`. The thin node also warned once of a healthy leader's link.

**Cause.** By the code: a policer drops at random, so an echo of 9,000 bytes may pass where a write does not. That puts the verdict off past a write's 4 s. A witness's lucky echo likewise has the thin node blame another.

**Fix.** An echo of 64 KiB follows one that has passed, and is judged in the same way. It is sent once, and to each node at most every 30 s, since soundings run in every overload too. A [course of echoes](lossy_leader_fails_writes.md) has since replaced it.

**Tests.** `TestNoWriteFailsAsALinkThins`, whose link lets every small echo pass, was the expected failure and now passes 12 seeds of 12. It has not been run with a real policer.

**Cost.** 2 kB a second from each peer of a leader whose calls are late.
