# A node with a thin link keeps getting its leads back

State: open
Covers: thin_link_keeps_regaining_leads

**Found by** the model that tested the fix of large_packets_lost.

**How it showed.** With one node's link policed to 200 kB/s, 1 to 2% of the writes through other nodes failed, for as long as that lasted. The thin node also warned of healthy leaders' links.

**Cause.** One echo clears a link, and it passes once the node has lost its leads and their load. The node is then handed a lead again.

**Fix.** None was built. A probation that doubles each time is left to try. The warning now names both ends.

**Tests.** `TestANodeWithAThinLinkDoesNotLeadAgain` is expected to fail, and shows nothing on a wide link.

**Cost.** None.

**What went wrong.** Three models of the link in the simulation failed no write, so the test shows the cause and not the failures.
