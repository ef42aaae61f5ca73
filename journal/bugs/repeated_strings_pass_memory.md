# Repeated strings took a node past its memory

State: fixed

**Found by** a model that tested release 0.6.0.

**How it showed.** Twelve queries for 15,000 states of 4 KB took a node of 256 MiB to twice that.

**Cause.** The permit held only the distinct strings. Arrow spelt them out in a buffer that grew, which was then copied to be sent. JSON spelt out 4,096 at a time, with their escapes.

**Fix.** The permit holds the repeats too. Arrow makes one buffer of the right size, which is sent in pieces, and JSON writes 128 KiB at a time. The node peaks at 186 MiB, and at 197 with 120 queries.

**Tests.** `TestRepeatedStringsAreSpeltOutAtMostOnce` and `TestTextIsCoveredByThePermit` fail under their mutants.

**Cost.** On a small node, answers of tens of megabytes take turns, and some of a burst get 503.
