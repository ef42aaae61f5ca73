# One request of many new series gets `no_room` from a half empty index

State: fixed
Covers: new_series_refused_with_room

**Found by** the model that tested the third session's nested tables.

**How it showed.** An empty node of 256 MiB got 1,800 devices with 45 fields in one request. It refused 5,296 of the 81,000 points with 400, with its index 0.49 full. A repeat stored them. Release 0.4.0 does the same.

**Cause.** An entry's limit is a count of series. The leader priced each as a new device with a new name, about twice what a field of a wide device takes. Smaller requests that were judged at the same time shared one such count, and met it too.

**Fix.** Where that price may refuse series that fit, the leader prices them one by one, with each device, label and name charged once. It stops at the first that has no room, and prices the rest at their worst, so a device's share is what it was. The entry has its old form and meaning.

Such a count would let dearer series of another request take the index past its limit. So the part waits for those with new series that are on their way, and later ones wait for it. Parts without new series do not wait.

**What we did not do.** A limit in bytes, checked as the entry is applied, needs no waiting. It would make each release's estimates of memory part of the log's meaning.

**Tests.** `TestOneRequestOfManyNewSeriesFitsAsSeveralDo` on a real node, `TestNewSeriesFitHoweverTheyAreDividedAmongRequests`, `TestTooManyNewSeriesFillTheIndexAndNoMore` and `TestNewSeriesArePricedByWhatTheyTake`, with the mutants `room-series-*`.
Three older tests need more new series than fit before a merge. They now send 2,520, as their 2,100 fit at once.

**Cost.** Requests that compete for the last room of a group take turns there, and get 503 after 3 s of waiting.

**What is still priced at its worst.** The series that follow one of a device which is over its share, in the same request. They may then use only about half of the free room.
