# An expired token got 200 with series missing

State: fixed
Covers: expired_token_wrong_answer

**Found by** the model that tested reads.

**How it showed.** A series was deleted, and 70 s later a token from before answered with no series, in place of 410.

**Cause.** A gateway asks only the groups whose list of labels has the selector's. The list was the replica's of today, and was taken for any older cut. Only a replica knows that an index has expired, and none was asked.

**Fix.** A list says from which index it is whole, and rules nothing out for an earlier cut. A list from an older release is not used, and until the version rises a query with a token asks no scout. The other things that a gateway keeps, runs and heads, are used only for what a replica's plan at that index names.

**Tests.** `TestAnExpiredTokenIsNotAnsweredFromNewerLabels`, with and without scouts, which fails under `labels-floor`. The script passes.

**Cost.** During an upgrade, selectors are sent to groups that lack their labels.
