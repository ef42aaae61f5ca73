# A bucket that demands conditional writes took no backup

State: fixed

**Found by** a tester, a model, with a mock of Amazon's policy key `s3:if-none-match`.

**How it showed.** `backup` and `admin offload --to` failed with "Access Denied".

**Cause.** Only catalogues were sent with `If-None-Match`.

**Fix.** A `PUT` that is denied or cut off is sent again with the condition, and a store that took it that way is asked that way first. Sending the condition always lost: each such request needs a connection of its own, since MinIO drops it after a refusal.

**Tests.** `TestAPutStoresNewKeysWhereEveryPutNeedsACondition`.

**Cost.** One wasted upload for each node and command in such a bucket.
