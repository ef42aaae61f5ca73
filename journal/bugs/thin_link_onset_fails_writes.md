# Writes fail until a leader with a thin link has lost its leads

State: open
Covers: thin_link_onset_fails_writes

**Found by** a fixer, a model, whose part was links. It is what remains of [thin_link_keeps_regaining_leads](thin_link_keeps_regaining_leads.md), in that script.

**How it showed.** As one node's link was policed to 200 kB/s, 2 of the first 64 writes through other nodes got `unavailable`. The thin node also warned once of a healthy leader's link.

**Cause.** By the code: a policer drops at random, so an echo of 9,000 bytes may pass where a write does not. That puts the verdict off past a write's 4 s. A witness's lucky echo likewise has the thin node blame another.

**Fix.** None was built. Larger echoes would see it sooner, but would add to every real overload, where soundings run too.

**Tests.** `TestNoWriteFailsAsALinkThins` is expected to fail, and was seen to. Its link lets every echo pass.

**Cost.** None.
