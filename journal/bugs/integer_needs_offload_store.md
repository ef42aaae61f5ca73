# A live integer can need the offload store

State: open

**Found by** the model that fixed [deleted_floats_keep_their_type](deleted_floats_keep_their_type.md). Release 0.6.0 took the write, and could give the wrong type.

**How it showed.** A float series has nothing left but offloaded runs with both ends erased, and the store fails before those are rewritten. A live integer for that series gets 503.
Writes that shared its part or its bundle waited with it.

**Cause.** The integer makes the series an integer just if no float lies between the holes. Only the object shows that.

**Fix.** None yet for that write. Taking it with either type could give wrong answers. Looking when the points are erased misses later expiry, and the deletes from before the upgrade.
What may work is a type that is stored as unknown, so that only the queries which need it wait. That was not built.

Other writes no longer wait for the store. The leader gives it 250 ms, and then refuses such integers at once until that count has ended. The error says to send them again, or as floats.

**Tests.** `TestALiveIntegerAfterErasedFloatsNeedsNoStore` is expected to fail. `TestAnIntegerThatWaitsForAStoreHoldsUpNoOtherWrite` fails under `emptied-waits`.

**Cost.** A write that travels with such an integer can wait those 250 ms. A slower store gets the integer refused until its run is cached.
