# An outage of the provider passed for a bad token

State: fixed

**Found by** a tester of release 0.6.1, a model.

**How it showed.** A 503 `temporarily_unavailable` from the token endpoint became a 401.

**Cause.** Any answer with an error code counted as a refusal.

**Fix.** A 5xx, a 429, and the codes `server_error` and `temporarily_unavailable` give 503.

**Tests.** `TestAFailedProviderIsNoBadToken`; mutant `sign-in-outage`.
