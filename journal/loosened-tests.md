# Fault tests that were loosened

**Stands.** Each test that was changed between 0.6.1 and 0.7.0, some after they had failed, was read by a tester who had not written the change. What was weaker is restored.

| Test and commits | What had changed | The second reader's verdict | What was restored, or why it stands |
|---|---|---|---|
| The offloading cases of `TestSpansUnderFaults`: 9cd890a3, 664e9010 | The test no longer waited for dead objects to go. It waited for one moment's copies by looking into the nodes, since `admin offload --wait` need never end | Weaker. The wait had to end only with expiry stopped, and dead objects were awaited only after `--off` | [`--wait` now ends](bugs/offload_wait_never_ends_beside_merges.md) beside merges and expiry. The test waits by that verdict, and then wants every slice that was due gone from the nodes. Each object that is unnamed then must go within `sweepLimit`. Once all spans are ripe, the stores may have no dead object |
| `TestSpansUnderFaults`: cd665fe5 | It lost most of its seeds, and both cases of the grid | Restored | 94a79f08 brought them back. Each case must also reach a wide slice |
| The expected failure for [unread damage](bugs/k38_unread_damage_not_named.md): 4262a719, 688e8cb6 | It was deleted, and its bug called an assumption | As strict as the promise, which is that of 0.6.1 | It stands. Each point must be in `unreachable` or `unchecked`, and in the first once it has been read. Nothing can know of damage that nobody has read |
| `TestMetadataIsPartOfASnapshot`: adae2aef | A sender that gives up now closes its connection, which removed the case that failed | As strict. Seed 40001 is replayed, and on real nodes a killed `field set` undid no later one | It stands. A change that was never answered may land late. Only the simulation tests the sign that a sender has left |
| `TestRetentionChangesNoHeldValueInTheKeptTime`: 1bfbb3a3, 4e3d1a77 | Under faults a new cut-off could take three minutes | Weaker, as the promise is about a minute. The longest wait in 24 seeds was 11 s | The limit is 75 s. After the faults, a rule must still hold at once |
| `TestDerivedSeriesUnderFaults`, in the [same review](runs/new-seeds-0.7.0.md) | Its reference learns spared values from the system | As strict only together with the test above | It stands. That test checks the spared values themselves, under faults, against a model that keeps every point |
| `TestLinesBesideLatePointsDeletesAndOffloading`: f30d3572 | A delete's cost was no longer bounded for the field that leads a clock | Restored | `TestADeleteInTheFirstFieldCostsNoSecondClock` allows one leaf. The old bound was half of what sharing saves |
| Two tests of [posts in a pause](runs/new-seeds-0.7.0.md) | The post's connection now closes before the delete | As strict as the promise, which is itself narrower than in 0.6.1 | It stands. The kernel records the same for a correction, so to drop [such a post](posts-in-doubt.md) would lose writes. `TestAPostWhoseTLSCloseComesAfterADeleteIsStoredInDoubt` has the dropped case |
| `TestAPointThatExpiresBehindALoggedValueEndsOneOfAnotherKind`: 71e6ce10, after 0.7.0 | It no longer looked at the text | Weaker | Before and after the number is spared, a read must find both the text and the number that ends it |
| `TestDerivedSeriesUnderFaults`: 19f41a21, after 0.7.0 | The reference accepts that the last point before a spared value holds no value, and learns that from the system | Weaker, by that one point of a series | It stands for as long as [that bug](bugs/rename_to_longer_retention_keeps_ended_value.md) is open, which has an expected failure for the case |
| `TestDerivedSeriesUnderFaults`, after 0.7.0 | It failed for 9 of about 400 fresh seeds, each time on a right answer or the open bug above. Its reference knew one spared value, and no end at a lost point. It now allows one more value for each longer rule. After such a rule it learns every end, which must lie at an expired point or a delete's edge, or at once among expired points | Weaker by those values and ends. So is the history check's reference, after an override | It stands, as the old one failed right answers. It now checks every end of the fields that it asks about, and allows none before a rule has been relaxed |

The second reader proposed the restorations of offloading, expiry and the text. Another model read their code.
