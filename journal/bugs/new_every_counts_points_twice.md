# A new `every` counts points twice

State: fixed

**Found by** testers, which were models, on real nodes of release 0.7.0.

**How it showed.** Sums that added up to 384 kWh added up to 456 once daily windows had become hourly.

**Cause.** The new windows were stored inside the last final one. History also covered only the new windows of the remaining points, so old ones before and after those stayed.

**Fix.** Another `every` is refused while a result is final. Otherwise the rule compares over all its stored results, and erases the old windows, also within the one that has yet to end.

**Test.** `TestOtherWindowsTakeThePlaceOfTheOldOnes`, and the test of the refusal in `internal/e2e`.
