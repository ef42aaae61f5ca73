# Large exports were broken off beside a flood of look-ups

State: fixed
Covers: K28

**Found by** an earlier session's load test, with 185,000 series on nodes under 1 GiB.

**Cause.** Such nodes list one group at a time, and do not report that queue. An export's next listing timed out in it.

**Fix.** A begun export repeats the listing while every group has a replica that answers, each time with twice the time. A first fix stopped at 30 s. Past that it goes on for as long as no replica reports a failure, which tells a queue from an outage, up to a try of 15 minutes.
Without that bound, replicas that answered pings and never a listing held the export for as long as its reader stayed. A second reader, a model, found that, and `TestABegunExportEndsIfNoReplicaEverReplies` failed without it.

**Tests.** `TestABegunExportOutwaitsAQueueOfListings`, `TestABegunExportOutwaitsAnyQueue` and `TestABegunExportEndsIfNoReplicaCanRead`, in the simulation. The load test was not repeated.

**A test that was wrong.** The expected failure stood in for the queue with replicas that fail every read for ten minutes. That is an outage, and must end the export, as the third test checks. The second has each listing wait ten minutes, with one node dead.

**Cost.** If replicas answer pings but cannot read, a long export fails after about a minute, and not after its `timeout`. If they take calls and never answer them, it fails after about half an hour. So it does behind a queue of listings that stays over 15 minutes long, which looks the same.
