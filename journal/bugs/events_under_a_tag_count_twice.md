# One device that is in two series at once counted as two

State: fixed

Covers: merged_totals_count_one_device_twice

**Found by** the random fleets that tested the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md), and by a model that reviewed the design.

**How it showed.** A device sent a field at a steady pace, and also at events, under another tag. Its merged `integral` was too high, with no error. So was that of a tag that rotated at uneven steps.
With any tag that changes, a merged `increase` gave 2,638 for 1,439, and a held mean 0.51 for 0.96.

**Cause.** Series that [reported side by side](../series-that-take-turns.md) were added up, though two meters have the very same points. The other two functions had no check.

**Fix.** [Labels decide](../totals-by-labels.md), and points play no part.

**Tests.** `TestATotalIsRefusedIfOneDevicesSeriesAreMergedOrParted`, `TestDevicesAndTwinsEqualTheirPlainDefinitions` and `TestATotalNeedsLabelsThatNameDevices`.

**Cost.** Devices that are named by a label such as `id` need one command.
