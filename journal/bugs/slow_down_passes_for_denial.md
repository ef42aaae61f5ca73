# A store's passing error is reported as a denial

State: fixed

**Found by** a tester of backups, a model, with a mock of S3.

**How it showed.** In a bucket that demands a condition on every put, one `SlowDown` ended the backup with "Access Denied".

**Cause.** After a denial the put is tried with the condition, and any failure of that gave the first denial. So did a failed look at the key after a denied create.

**Fix.** The denial stands only if the second request bears it out.

**Test.** `TestAPassingFailureAfterADenialIsNoDenial`.
