# Late writes on a hung store held up live ones

State: fixed
Covers: hung_store_holds_up_live_writes

**Found by** a model that tested release 0.6.0.

**How it showed.** While one client backfilled offloaded history on a MinIO that hung, another's live writes through the same node waited for seconds or got 503.

**Cause.** A post's lane went by its size alone, and a late one counted there until it timed out.

**Fix.** Posts that may need the store have three lanes of their own. One whose old point shows only when it is parsed changes lanes then. The test goes by whole windows, since with `--after 0s` every live point counted as late.

**Tests.** `TestAFloodThatIsSlowToCheckHoldsUpNoLiveWrite`, under `slow-lanes`.

**Cost.** Two more passes over the times of a post of over 30,000 points. Not measured.

**What went wrong.** Kept writes and the line's memory were [still shared](hung_store_drops_live_posts.md).
