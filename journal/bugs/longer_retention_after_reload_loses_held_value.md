# A value in the kept time hides the last expired one

State: partly fixed

**Found by** a tester of the core, a model.

**How it showed.** A rule of 30 days was a slip. The history was loaded again, and a year was set. The mode that held when that year began was then missing for 265 days.

**Cause.** A series spares one value, and the later won. The first rule had logged one that now lay in the kept time.

**Fix.** Such a value gives way once its point is stored again. An earlier one that a restore brings first waits for that.
The tester's model then lost a value in 2 of 180 cases, both because that earlier one lay in the kept time too, and so did not wait. It now does, if it is the last point of its lost span.
It takes the logged one's place only once that point is surely back, which the bounds of a run around it do not show. A third case had a restore displace the logged value by one whose point was stored, and that is now left out.

**Still open.** If the later point is not loaded again, the earlier one leaves no value when it expires. [lost-spans](../lost-spans.md#what-it-cannot-do) says why.

Nor does that point end a value of another kind until it is purged, and so enters the record of lost spans. The tester's model showed that once, with a text that a replacement had brought for its very time. `TestAPointThatExpiresBehindALoggedValueEndsOneOfAnotherKind` is expected to fail.

The same model finds no value after an upgrade from 0.7.0 and a longer rule, where an earlier one should hold up to a later spared value. That release kept no record of the points between the two, so any time there may have had one.

**Test.** `TestALongerRuleSparesTheLastPointBeforeItsCutOff`, `TestAValueInTheKeptTimeTakesThePlaceOfOneWhosePointIsBack` and `TestAnEarlierValueWaitsUntilTheLoggedOneIsAPointAgain`. `TestAnOlderArchiveLeavesAValueBeforeALoggedOne` is expected to fail.
