# A sign-in showed its code twice

State: fixed

**Found by** a tester of release 0.6.1, a model.

**How it showed.** Nobody could sign in with a public client at a provider that spends a code when it is first shown.

**Cause.** The library was left to guess how the client identifies itself, and guesses by trying both ways.

**Fix.** A public client sends only its ID. One with a secret goes by the discovery document. A provider can offer both ways and register a client for one, which only the operator knows, so `--oidc-client-auth` overrules that.

**Tests.** `TestASignInShowsItsCodeOnce`; mutant `sign-in-guesses`.
