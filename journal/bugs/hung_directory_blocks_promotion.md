# A directory that hung blocked every promotion

State: fixed

**Found by** a tester, a model.

**How it showed.** A standby followed a directory whose calls blocked, as a hard NFS mount's do when its server is lost. No kind of `standby promote` ended, and writes got 503.

**Cause.** A directory's system calls ran on the caller's goroutine, where no timeout reaches them. Only the status of offloading knew that.

**Fix.** Every call to a directory returns when its context ends. Once 256 hang, most [fail at once](replaced_mount_stays_unreadable.md). The status's own goroutine is gone.

**Tests.** `TestNoCallToADirectoryThatHangsOutlastsItsContext` failed without the fix.

**Cost.** A goroutine for each call to a directory, and a copy of what is read.
