# Turns that close just before the next begins counted twice

State: fixed

**Found by** a tester of the fix of [separate_devices_get_no_total](separate_devices_get_no_total.md), a model.

**How it showed.** A device wrote its old mode a millisecond before each new one, and nothing else. Its merged `integral` was doubled.

**Cause.** Those times passed for the same, as a collector's do.

**Fix.** They do so only for a series that follows another four times in a row, with single points. Two tries without that left half of the days wrong, as a short turn begins and ends with the other series' step across it.

**Tests.** "Closing points" in `TestTheIntegralOfAFleetIsRightOrRefused` failed without the fix.

**Cost.** None. With `-fleet-days 200`, 6 such days are [still wrong](events_under_a_tag_count_twice.md). Asking for more in a row did not change that.
