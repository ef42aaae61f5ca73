# The Go client and `import` stored the second half of a broken line

State: fixed
Covers: import_stores_second_half_of_line

**Found by** the model that tested clients and connectors in the second session.

**How it showed.** A node refuses both halves of a line whose tag has a backslash and a line break. Through the client, the second half was stored as a series that nobody had written to.

**Cause.** `LineLength` did not know that rule. The first half lacked a timestamp, so it got one or was left out, and the node saw no backslash at its end.

**Fix.** `LineLength` joins the halves. It also finds the end of the tags as a node does, which differed after two backslashes.

**Tests.** `TestALineEndsWhereANodeEndsIt` and `TestAStampDoesNotPartTheHalvesOfALine` failed without the fix.

**Cost.** None.
