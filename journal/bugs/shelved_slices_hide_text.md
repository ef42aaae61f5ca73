# Shelving hid a field's text

State: fixed

**Found by** a tester, a model.

**How it showed.** After the numbers of `mode` had expired, or with one token before and after a shelving, its text came or did not.

**Cause.** That of [deleted_numbers_hide_text](deleted_numbers_hide_text.md). What is shelved is no part of a snapshot.

**Fix.** The same. Only the points at the snapshot decide.

**Tests.** `TestAFieldMeansItsTextOnceItsLastNumberIsGone/shelved`, which failed before.
