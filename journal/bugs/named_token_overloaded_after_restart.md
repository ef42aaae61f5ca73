# After an outage, queries with a named token were refused as a flood

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** Dashboards used half of three nodes' cores, and all nodes were restarted. Once the cluster served again, hundreds got `overloaded`, fresh ones too. With the admin token none did.

**Cause.** Such a query waits out the outage in `accounts.Keyring.Await`, before the limiter sees it. No permit was stalled, so the limiter knew of no outage, and booked the whole backlog as debt.

**Fix.** The API times the check of each token, and the gateway tells its limiters (`Limiter.Held`). A wait of over 300 ms counts as an outage for as long again, up to 2 s, as that of a query that hung does.

**Tests.** `TestABacklogBehindATokenCheckIsNoFlood` (internal/sim/overload) showed it at 6 seeds of 6, and with the admin token at none. Its gateway stays up: where that was restarted too, 1 seed of 6 showed it. One lead is not traced: on cores three times as slow, 1 seed of 6 refused the admin token's queries too.

**Cost.** Two readings of the clock for a request. A flood that begins just after a slow check is refused up to 2 s later. A class that is already overloaded stays so.
