# SQL takes a broken stream for its end

State: fixed
Covers: half_close_passes_for_last_row

**Found by** a tester of release 0.7.0.

**How it showed.** A `SELECT` succeeded with 100,000 of 1,000,000 rows when a forwarder closed its connections to a dead node, and with 56,320 when its client closed the sending half of its socket.

**Cause.** Rows ended with `io.EOF`, and two readers took any error that wraps it for that. The Go client returned such errors, and the socket's own became the cause of the statement's context. An earlier fix had changed only the executor's comparison.

**Fix.** Rows end with `tree.ErrEnd`, which no I/O can give. The client turns an EOF of its transport into `io.ErrUnexpectedEOF`. Every other test of `io.EOF` was read: Arrow streams end by their marker, JSON by its last bracket, CSV by its count of rows, a delete by its last line, and files of backups and offloaded slices by their size.

**Test.** `TestAClosedConnectionIsNotTheLastRow`. `TestAnAnswerThatIsCutAnywhereIsWholeOrAnError` cuts 20 kinds of answer at each of their first and last 64 bytes, and at many between.
