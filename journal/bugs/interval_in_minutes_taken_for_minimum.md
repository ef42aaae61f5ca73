# Import took "15 min" for a minimum, and gave values another column's times

State: fixed
Covers: new (also in 0.4.0)

**Found by** The tester of the last fixes to connections, clocks and import..

**How it showed.** `Timestamp,Power,Timestamp 15 min,Energy` was imported with exit 0, and 12 hours of Energy lay in 49 minutes.

**Cause.** A word of an extreme in a time's heading made it the time of an event, whether or not the file had such an extreme.

**Fix.** An earlier column must name an extreme too, or be named in that heading. A number of minutes names no extreme.

**Tests.** `TestASensorsNameDoesNotMakeItsTimesAnEvent` failed with the new headings before the fix.

**Cost.** None.
