# A lone node takes acknowledged batches for a torn write

State: fixed

**Found by** a reader of the code, and shown by the tester of the core.

**How it showed.** A lone node lost power, and the last page of its log came back as zeros. It was ready, with 38 of 50 acknowledged points.

**Cause.** Each batch rewrites the log's last page. The sync mark, which would have shown the loss, was not synced, and so was up to 30 s old.

**Fix.** The mark is synced. The node then refuses to start, and says how to accept the loss. Padding each batch to a page would keep the points too, but writes 4 KiB for every post.

**Cost.** A second sync for each batch, only while a node is some group's sole voter. In three runs in turn of 600 single posts, the median rose from 1.05–1.25 ms to 1.50–1.55, and the p99 from 1.8–2.2 to 2.6–3.7. The mark is [now synced](../short-tick-beside-queries.md#a-lone-nodes-mark) after the answer.

**Test.** `TestASoleVoterNoticesAPageThatALossOfPowerZeroed`.
