# Tests failed now and then with "address already in use"

State: fixed
Covers: new (made likely by the fix of up_on_busy_port_says_ready)

**Found by** A full run of CI, in which five tests failed at once.

**How it showed.** `local.Start` refused ports that it had just found free.

**Cause.** The probe listened on each port. A child that another test was starting inherited that socket, and held it until its exec, so the next probe or a node found the port taken.

**Fix.** The probe only binds, and holds `syscall.ForkLock` meanwhile.

**Tests.** `TestAProbeIsNotInheritedByAChild` failed without the fix.

**Cost.** None.

**What went wrong.** An earlier failure of this kind was put down to a flood that used up the host's ports. These ports lie below that range.
