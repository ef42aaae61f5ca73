# A bucket that replaces nothing refused the second backup

State: fixed
Covers: roll_in_write_once_store

**Found by** a model that tested release 0.5.0.

**How it showed.** A store that answers 409 to a `PUT` of a key that exists had the second backup fail after 90 s.

**Cause.** Each backup replaced `backups/roll`, and took a 409 for a passing failure.

**Fix.** Catalogues are only created. A 403 or 409 for a key that exists counts as the condition failing, and an upload that is refused is done if the object is there and right. See [the catalogues](../backup-catalogues.md).

**Tests.** `TestBackupsGoOnInABucketThatNeitherDeletesNorReplaces`, and the tests of package `ledger`, whose store can only create and get.
