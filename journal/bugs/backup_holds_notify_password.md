# A backup has the password of a rule's Alertmanager

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it shows.** A `notify` URL has a user and a password. Both are in clear in each backup's image of group 0, also after the rule has been deleted, and in the nodes' own files.

**Cause.** A rule is stored with its whole URL, and a backup copied the stored rules. A deleted rule keeps the URL, at which it closes its alerts.

**Fix.** From cluster version 8, a backup has the URL without its password, and says that there was one. Nodes take it from their environment, as they do the credentials for offloading, and a rule that names only the user keeps it off the disks too.
A standby that lacks it says `cannot notify` at once, and not only after its promotion. Encrypting it with the cluster's secret lost: a standby may have another, and whoever reads a backup could test guesses of that secret.

**Cost.** A standby or a restored cluster needs the variable, or the rule must be applied again.

**Test.** `TestABackupLacksThePasswordOfAnAlertmanager`.
