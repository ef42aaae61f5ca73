# Late posts on a hung store got live ones refused and dropped

State: fixed

**Found by** a model that read the fix of [hung_store_holds_up_live_writes](hung_store_holds_up_live_writes.md). Another showed it on three real nodes of 256 MiB.

**How it showed.** MinIO hung while senders that do not wait backfilled offloaded history. Of 849 live writes 32 got `overloaded`, and 24 of 894 live posts whose senders had left were dropped. With two nodes paused for 6 s besides, 136 were.

**Cause.** The late posts filled the line's memory, and those that are kept or in the cluster make way for nobody. A live post that was refused for that was kept in one queue with them, waited for their turns, and went as the oldest.

**Fix.** Kept posts that may need the store have their own queue and turns, and the kind that holds more memory makes way. While late posts fill the line, live ones may have a quarter of its memory on top.
Capping the late ones instead would have refused backfills that a healthy store takes.

**Tests.** `TestKeptWritesOnAHungStoreLeaveTurnsAndMemoryToOtherKeptOnes` and `TestWritesOnAHungStoreLeaveMemoryToLiveOnes`, under `kept-one-kind` and `no-room-owed`.

**Cost.** That quarter, which is an eighth of the memory for writes.
