# A new device gets `no_room` because of another sender's long labels

State: fixed
Covers: new

**Found by** the tester of the write path, a model. No release had it across requests.

**How it showed.** On a node of 256 MiB whose index was 16% full, a new device of 800 fields was refused in part, beside senders with 30 long labels. 0.5.0 stored it.

**Cause.** A device's share of the free index was counted in series at the price of the part's dearest device, and a part now has many requests.

**Fix.** If every new series of a part fits at its own device's price, all are let in.

**Tests.** `TestOneDevicesLongLabelsCostAnotherNoRoom` got 25 series of 101 without the fix.

**Cost.** None. Where a series of the part really has no room, the others are still judged at the dearest price, whoever sent them.
