# Idle connections turned the spool off, and answers were cut

State: fixed
Covers: new (caused by the fixes to slow readers and connections)

**Found by** The tester of the fixes to limits..

**How it showed.** Beside 1,400 idle connections on a node of 256 MiB, a reader that paused for 8 s got 4.3 of 11.8 MB. So did one that read 10 kB/s.

**Cause.** A spool file needs a place among the connections, and idle ones counted against it. An answer that cannot be spooled needs a quick reader.

**Fix.** Only connections at work count.

**Tests.** `TestIdleConnectionsLeaveRoomForFiles` failed without the fix.

**Cost.** When the spool is really full, a reader of 10 kB/s can still be cut, with an error. The node sees only what TCP takes, which comes in steps of 64 KiB or more. The manual says so.
