# A merged integral counted time twice until the cluster's version rose

State: fixed

**Found by** a tester, a model.

**How it showed.** Under a held upgrade from 0.5.0, one turbine with two modes got 4,698 for 2,400.

**Cause.** The gateway skipped the second pass below version 5, and answered all the same.

**Fix.** It always checks, and sees from the replies whether a node skipped its part. It then refuses, unless all series of the group begin and end together.

**Tests.** `TestNoTotalRestsOnANodeThatSkipsTheCheck`.

**Cost.** While nodes of 0.5.0 answer, other groups need a subquery.
