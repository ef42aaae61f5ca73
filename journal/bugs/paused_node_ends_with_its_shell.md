# A paused node ended, with no word, when the shell that began it exited

State: fixed

**Found by** testers, who were models. Under `up`, a paused node vanished several times.

**How it showed.** Start `up` as a job of a shell, pause one node, and let the shell exit. That node was gone in 4 runs of 4, with nothing in its log. With no pause it stayed.

**Cause.** The kernel sends SIGHUP and SIGCONT when a process group with a stopped member is orphaned, and a Go program dies of SIGHUP. On the test's kernel only the stopped member died; POSIX has the whole group hung up.
`Pdeathsig` was suspected too, but `up` does not set it. A node also died with no word, of SIGPIPE, when the reader of its log went away.

**Fix.** A node logs and ignores SIGHUP, and ignores SIGPIPE. Each node of `up` has a process group of its own, and `up` stops them when it is hung up itself.
A node logs which signal stopped it, and the command that started it logs one that killed it.

**Tests.** `TestANodeOutlivesAHangupAndItsLogSaysWhyItEnds`, `TestUpStopsItsNodesWhenItsTerminalCloses` and `TestANodeOutlivesTheReaderOfItsLog`.

**Cost.** A node that was started by hand outlives its terminal. Ctrl-Z, or SIGKILL for the group of `up`, no longer reaches the nodes. The next `up` in that directory replaces them.
