# A store that answers 403 for absent keys could not be used

State: fixed
Covers: roll_absent_key_403 (a regression of the fix of K33, never released)

**Found by** a model that tested the fixes to backups.

**How it showed.** With a mock of such a store, `backup`, `backup list` and `restore` exited with 1.

**Cause.** The roll is fetched by its key, and so is each backup that it names and the listing lacks. Before that, only listed keys were fetched. S3 answers 403 for an absent key unless the request may list the bucket.

**Fix.** For those fetches a denial counts as absent. A listed object that is denied is still an error.

**Tests.** `TestAStoreThatDeniesAbsentKeysIsListed` failed without the fix. Nothing was run against AWS.

**Cost.** None.
