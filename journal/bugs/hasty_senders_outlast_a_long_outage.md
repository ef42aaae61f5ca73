# Senders that repeat at once keep a cluster overloaded after a long outage

State: open

**Found by** an estimate, which was left by the [fix for short outages](hasty_senders_prolong_an_outage.md). A model confirms it: a gateway's real line, before a simulated cluster that is a third full.

| Outage | Writes were slow afterwards for |
|---|---|
| 8 s | 9 s |
| 10 s | 13 s |
| 12 s | 67 s |
| 15 s | All 80 s that the senders went on, which left half of them unstored |

**Cause.** Each write that is owed comes again once a second, and the model's refusal costs a fifth of storing. Past some number of them, refusals take all that the cluster has to spare.

**Fix.** None was tried. Holding refusals for longer would hold the senders' connections and bodies too.

**Test.** `TestHastySendersLetAClusterCatchUpAfterALongOutage` is expected to fail.
