# A backup has the password of a rule's Alertmanager

State: open

**Found by** a tester of the operator's tools, a model.

**How it shows.** A `notify` URL has a user and a password. Both are in clear in each backup's image of group 0, also after the rule has been deleted, and in the nodes' own files.

**Cause.** A rule is stored with its whole URL, and a backup copies the stored rules. A deleted rule keeps the URL, at which it closes its alerts.

**Why it is open.** No fix has been tried yet. A restored cluster needs the password to page, so it must then come from elsewhere.

**Tests.** `TestABackupLacksThePasswordOfAnAlertmanager` is expected to fail.
