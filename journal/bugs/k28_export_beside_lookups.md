# Large exports were broken off beside a flood of look-ups

State: partly fixed
Covers: K28

**Found by** an earlier session's load test, with 185,000 series on nodes under 1 GiB.

**Cause.** Such nodes list one group at a time, and do not report that queue. An export's next listing timed out in it.

**Fix.** A begun export repeats the listing while every group has a replica that answers, each time with twice the time, up to 30 s.

**Test.** `TestABegunExportOutwaitsAQueueOfListings`, in the simulation. It stands in for the flood with nodes that finish no listing for 12 s. The load test was not repeated.

**What is left.** A listing that waits over 30 s at each try still breaks the export off, visibly. `TestABegunExportOutwaitsAnyQueue` shows that.

**Cost.** If replicas answer pings but cannot read, a long export fails after about a minute, and not after its `timeout`.
