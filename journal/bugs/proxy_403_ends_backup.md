# A proxy's passing 403 ended a backup

State: fixed
Covers: proxy_403_ends_backup

**Found by** a model that tested release 0.6.0.

**How it showed.** A proxy answered 403 with its own page for two seconds, and the backup ended with "Access Denied".

**Cause.** The library makes up a code for an answer without one, and only a 200 and a 404 were checked.

**Fix.** Every status that counts as lasting must come with an S3 error.

**Tests.** `TestAnswersThatAreNotS3sFailAndMayPass`, under `proxy-refusal`.

**Cost.** A proxy that refuses for good is reported after 90 s, and not at once.
