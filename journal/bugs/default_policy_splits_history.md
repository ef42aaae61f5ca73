# Following the manual parts the history from the live points

State: fixed

Covers: history_and_live_split

**Found by** a model, in release 0.6.1.

**How it showed.** The history of a default policy `one_year` got `_rp`, which the live points lack. The manual's own import also lacked the `--db` of its Telegraf. Panels missed the history, and an overlap counted twice.

**Cause.** A dump names every policy, and a sender names none.

**Fix.** Import asks for [`--default-policy`](../import-asks.md#retention-policies). The manual uses one database throughout.

**Tests.** `TestTheDefaultPolicyOfADumpGetsNoLabel`. `TestCommandsPrintWhatTheManualShows` now sends live points beside each import, and finds one series.
