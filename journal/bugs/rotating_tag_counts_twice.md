# One device whose series each keep a steady pace counts as several

State: open

**Found by** the random fleets that tested the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md).

**How it showed.** A device whose tag rotates with each reading, or changes for single points at a nearly steady pace, or which sends events under another tag beside a steady series, gets a merged `integral` that is too high, with no error.

**Cause.** Series that [report side by side](../series-that-take-turns.md) are added up. Such a device has the very points of a farm whose turbines report at staggered times.

**Fix.** None yet. Times cannot tell the two apart, so the only fix in sight is to refuse that farm too, unless the request says which tags name devices.

**Tests.** `TestOneDeviceWhoseTagRotatesIsNotCountedTwice` and `TestAModeOfSinglePointsAtASteadyPaceIsNotCountedTwice` are expected to fail.
