# A delete misses the lost points of a series that has left the index

State: fixed

**Found by** a model of held values on real nodes, in one case of 180. It came with the [record of lost spans](../lost-spans.md), and was never released.

**How it showed.** A field's points had all gone, some of them by expiry. The field was deleted, and another was renamed onto it. Those values ended where the deleted points had been.

**Cause.** A series that leaves the index keeps its record by name, and a delete lists only series of the index.

**Fix.** Before its first batch, a delete takes its range from the undeleted spans of such records. That costs one pass over them in each group, and an entry only if any changes.

**Test.** `TestADeleteReachesTheLostPointsOfASeriesThatHasLeftTheIndex`.
