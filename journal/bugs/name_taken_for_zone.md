# A station named WET was taken for a zone

State: fixed
Covers: name_taken_for_zone

**Found by** a model that tried release 0.5.0 as a user.

**How it showed.** The file was refused, with the advice to pass `--timezone`.

**Cause.** Any zone's letters in a title counted as a statement about the zone.

**Fix.** They do not count in Campbell's first line, as the value of a setting such as `Station`, or as a part of a longer name, unless the cell also speaks of time.

**Test.** `TestANameIsNoZone`.

**Cost.** None.
