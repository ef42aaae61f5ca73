# `--recheck` missed the files of a backup that overlapped another

State: fixed
Covers: recheck_after_overlap

**Found by** the model that tested the operator's tools.

**How it showed.** Two backups at once each stored their own copy of a file. `--recheck` exited 0 and left the second copy damaged.

**Cause.** It took one upload for each file.

**Fix.** It takes all of them, for images and unsealed points too.

**Tests.** `TestARecheckMendsEveryUploadOfAFile`, which fails under `recheck-all`.

**Cost.** None.
