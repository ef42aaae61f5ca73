# `status` reports an outage of the offload store that is over

State: fixed

`TestHistoryInARealS3Server` failed in 5 of 12 runs, as `status` exited with 1 after the store was back.

**Cause.** A node kept its last failed read for a minute, unless a later read succeeded. Charts go to the fewest nodes, so one node often had nothing to read after the outage.

**Fix.** A node that remembers trouble repeats one block of its latest read before it reports any. The unchanged test then passed 12 of 12 runs. `TestAnOutageIsNotReportedOnceItIsOver` shows the cause alone.
