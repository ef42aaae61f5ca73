# A node with a thin link kept getting its leads back

State: fixed
Covers: thin_link_keeps_regaining_leads

**Found by** the model that tested the fix of large_packets_lost.

**How it showed.** With one node's link policed to 200 kB/s, 1 to 2% of the writes through other nodes failed, for as long as that lasted. The thin node also warned of healthy leaders' links.

**Cause.** One echo cleared a link, and it passes once the node has lost its leads and their load. The node was then handed a lead again.

**Fix.** A peer whose link was narrow is on trial, and is handed no lead (internal/replication/consensus/thin.go). The trial ends when bursts of 1 to 64 echoes each pass within 0.4 s, or when another node's do no better. The pause before each try doubles from 2 s to 10 minutes, also with each relapse within an hour.
A doubling probation alone lost: each of its ends fails some writes, and a long first one would keep a mended node idle.

**Tests.** `TestANodeWithAThinLinkDoesNotLeadAgain` was expected to fail. It also requires that the node gives way, and leads again once mended. `TestAMendedNodeLeadsAgainWhereAllLinksAreThin` fails under the mutant `trial-unwitnessed`.
In the tester's script the node did not lead again, and no request failed after the first 8 s. The script still fails, for [what happens in those](thin_link_onset_fails_writes.md).

**Cost.** Up to 1.1 MB each way for each try, to that node and to a witness. A mended node may wait 10 minutes for its leads. One that was found narrow, and alone has under 12 Mbit/s or a round trip of over 0.4 s, gets them back only in elections.

**What went wrong.** Three models of the link in the simulation failed no write, so the test shows the cause and not the failures.
