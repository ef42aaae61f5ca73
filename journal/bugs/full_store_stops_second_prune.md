# A prune that left a store full blocked the next

State: fixed

**Found by** a second tester, with MinIO behind a proxy that refused uploads for some seconds at a time.

**How it showed.** `prune --backup` freed too little for a catalogue, and failed. Every other prune was then refused, since that backup "would stay, and is not whole". So the store could not be freed.

**Cause.** In a full store a prune deletes the backup's object first, and drops it from the catalogue last.

**Fix.** While the latest catalogue is blank, a backup whose object is gone counts as dropped. So a prune succeeds with no room at all.

**Test.** `TestPrunesGoOnInAStoreThatStaysFull`. The mutant is `prune-stays-full`.
