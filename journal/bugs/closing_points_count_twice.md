# Turns that close just before the next begins counted twice

State: fixed

**Found by** a tester of the fix of [separate_devices_get_no_total](separate_devices_get_no_total.md), a model.

**How it showed.** A device wrote its old mode a millisecond before each new one, and nothing else. Its merged `integral` was doubled.

**Cause.** Those times passed for the same, as a collector's do.

**Fix.** They do so only for a series that follows another twice in a row. Days of about 50 such turns of like length can [still be wrong](events_under_a_tag_count_twice.md), as they were before: their steps pass for a pace. Asking for eight points on end mended only 2 of 10.

**Tests.** "Closing points" in `TestTheIntegralOfAFleetIsRightOrRefused` failed without the fix.

**Cost.** None.
