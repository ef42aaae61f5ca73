# A token of a withdrawn key passed after a quiet night

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** Eleven minutes after the provider had withdrawn a key, with no sign-on between, a token of that key made a lasting admin token.

**Cause.** Only a request began the renewal of the keys, in the background. That request was judged by the old keys, whatever their age.

**Fix.** A node keeps the last good keys with the time at which it last asked, on both clocks, and `Provider.current` checks that at each use. From half their life on it asks in the background, and past it the request waits. A remembered identity names its key, and passes only while that key is current.

Two traps showed while writing it. If the fetch ran on the caller's context, the holder of the old token could close the connection, have that taken for an outage, and gain 30 s. And `Await` looked the identity up again after verifying it, so a renewal between the two gave a sound user 403. It now keeps the identity that it verified.

**Tests.** `TestAWithdrawnKeyAdmitsNobodyAfterAQuietSpell`, seen to fail. `TestOnlyTheProvidersCurrentTokensPass` had hidden the bug by polling until the token failed; it now asks once.

**Cost.** The first sign-on after ten quiet minutes waits for the provider, up to 3 s if that hangs.
