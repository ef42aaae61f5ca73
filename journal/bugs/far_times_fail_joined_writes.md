# Senders with wild clocks delay and fail the writes that are joined with theirs

State: fixed
Covers: new

**Found by** the tester of the write path, a model. No release had it.

**How it showed.** On a node of 256 MiB, 16 senders posted times centuries ahead, beside 20 live devices. Of the live posts, 116 of 327 took over a second, and 18 got 503. With times in the past, posts that were a minute late fared the same.

**Cause.** A leader holds back a part with points far from the present while merges are behind. The gateway kept apart only what was over 30 s old, so such a part had others' points in it.

**Fix.** Posts with far points make parties of their own, by the leaders' measure of far. One whose far point the glance has missed travels alone.

**Tests.** `TestAPostFarFromThePresentHoldsUpNoOther` failed without the fix.

**Cost.** One more pass over a post's times.
