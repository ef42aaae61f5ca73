# A new device gets `no_room` because of another sender's long labels

State: fixed
Covers: new

**Found by** the tester of the write path, a model. No release had it across requests.

**How it showed.** On a node of 256 MiB whose index was 16% full, a new device of 800 fields was refused in part, beside senders with 30 long labels. 0.5.0 stored it.

**Cause.** A device's share of the free index was counted in series at the price of the part's dearest device, and a part now has many requests.

**Fix.** A part that may not fit has the index to itself. The leader judges each of its new series at its own device's price, and logs the points of those that have no room. A count of series cannot say that: our first fix kept the count, and so worked only if all of them fitted.

**Tests.** `TestOneDevicesLongLabelsCostAnotherNoRoom` got 25 series of 101 without the fix.

**Cost.** A few bytes of log for each refused point of such a part.
