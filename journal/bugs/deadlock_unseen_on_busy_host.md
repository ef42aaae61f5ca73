# A deadlocked node on a busy host took over a minute to exit

State: fixed
Covers: deadlock_unseen_on_busy_host

**Found by** a run of `go test ./...` on a busy host, in which the package `check` failed.

**How it showed.** We deadlocked a node that shared one core with six busy loops, under writes, and printed which goroutines counted as at work. The same five or six did in sample after sample, for more than ten samples. A second run of the old rule ended after 33 s.

**Cause.** A socket's reader that has been woken is `runnable` until it gets a core, and on a starved node it always is. The log's writer is nearly always in a sync. Either looked like the lock's holder at work, which puts the verdict off.

**Fix.** A goroutine that is still inside its wait for a socket counts as resting. While in doubt, the node also takes a dump each second, and whoever rests in any of them holds no lock.

**Tests.** `TestBusyLoopsOfAStarvedNodeHideNoDeadlock`, which fails under `jam-glance` and `jam-woken`. In the same experiment the node ended after 28 and 27 s.

**Cost.** A dump a second, on a node that is stuck at a lock.

**What went wrong.** The failed run's logs are gone, so that this was its cause is likely and not proved.

**It came back** in a crowded run of the same test. On two cores with eight busy loops, the goroutines that counted as at work were all `runnable` inside `sched.Runtime.Wait`: a starved node's timers fire together with the one that takes the dump.
Those now count as resting too (`TestLoopsThatWakeWithTheDumpHideNoDeadlock`, seen to fail). The three starved runs ended after 34 to 40 s, so none repeated the full minute.

**That was a wrong guess**, as it failed again in CI with cores to spare. There the reader of parked sockets was waiting in a system call, which looks like a stalled disk. It now counts as resting (`TestTheReaderOfParkedSocketsHidesNoDeadlock`).
