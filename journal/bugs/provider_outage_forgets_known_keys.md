# An outage of the identity provider locked everybody out

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** After a renewal, the provider went down. Tokens whose key had never been withdrawn got 503 for the whole outage.

**Cause.** A renewal put an empty verifier in place of the old one, and that fetched its keys only at the next token. The library also takes any JSON with no `keys` for an empty list, which gave 401.

**Fix.** The node fetches the keys itself, and replaces its set only by a whole answer. A failure keeps the old set for 30 s more. An explicit empty list withdraws all keys; a list of which nothing can be read is a failure. The library's remote key set could not be kept, as it shows neither its keys nor their age.

**Tests.** `TestKnownKeysOutlastAnOutageOfTheProvider`, with five kinds of bad answer, seen to fail.

**Cost.** A token with an unknown key makes two requests to the provider, where it made one. They are spaced as before.
