# The page's formulas failed behind a balancer during an upgrade

State: fixed

**Found by** a model that read the fix of [page_dead_sensor_feeds_formula](page_dead_sensor_feeds_formula.md). No release had it.

**How it showed.** A real node of 0.6.0 gave 400 for any formula with `holds`. Where two requests in three got that answer, the panel drew nothing.

**Cause.** The page took each request to go to the release that had served it.

**Fix.** It sends such a request up to 16 times, and then says to load the page again. Leaving `holds` out would have let a dead sensor feed the formula, under a panel that says otherwise.

**Tests.** The browser test "a formula is drawn while a balancer also has nodes that know no holds", seen to fail.

**Since then** the tries and their test are gone, as no node of 0.6.0 runs beside a later one.
