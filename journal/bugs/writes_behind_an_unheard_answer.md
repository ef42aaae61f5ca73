# Writes are dropped uncounted when an earlier answer meets their closed connection

State: fixed
Covers: new

**Found by** the tester of the write path, a model.

**How it showed.** A sender posted ten writes on one connection, 2 ms apart, and closed without reading. 0.5.0 stored 7 to 10 of them, and the line, which answers later, 2 to 6. No metric or log told of the others.

**Cause.** The first answer has the sender's system reset the connection, so writing the second fails. Both `net/http` and the express way then closed it, with whole requests unread.

**Fix.** The answer to a write counts as sent if its peer is gone. Linux still gives the bytes that came before the reset, and the connection ends once those are read.

**Tests.** `TestAllWritesThatASenderLeftOnAConnectionAreStored` failed without the fix, by both ways.

**Cost.** None. What the sender's system had not sent before the reset is still lost. So is what follows an answer that says `Connection: close`, as one does on a node that is stopping or short of connections.
