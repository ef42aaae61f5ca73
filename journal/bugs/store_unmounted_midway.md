# A backup was listed as whole though the store lacked files

State: fixed
Covers: store_unmounted_midway

**Found by** the model that tested the operator's tools.

**How it showed.** One node lost the store's mount, and put its files under the bare mount point. The backup was published, and lacked up to half of its points.

**Cause.** Each node checked the store once, and nobody looked at the store before publishing.

**Fix.** The node that runs the backup reads each group's image from the store, and compares it with a listing. After publishing it checks that it still sees its lease.

**Tests.** `TestABackupThatTheStoreLacksPartOfIsNotListed`, which fails under `backup-checked`.

**Cost.** A listing and a read of the image for each group.
