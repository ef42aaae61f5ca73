# The page refused one series because of many that had ended

State: fixed
Covers: page_refused_for_ended_series

**Found by** the model that tested clients, connectors and the page in the third session.

**How it showed.** A panel of one live series with 300 points was refused, as its selector also matched 60,000 that had ended days ago.

**Cause.** The page asks for the points around its range, which brings in every ended series. So did the listing by which it reads in parts.

**Fix.** If that listing is over the budget too, the page lists the series that have a point in the range. It also goes on when one series is left, or none.

**Tests.** "a live series is drawn beside any number that have ended", in a real browser, failed without the fix.

**Cost.** In that case a series with points on both sides of the range, and none in it, is not drawn.
