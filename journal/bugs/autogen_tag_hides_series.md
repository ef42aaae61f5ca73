# The tag `_rp=autogen` hid a series from `SELECT`

State: fixed

**Found by** a tester, a model.

**How it showed.** The line `z,_rp=autogen v=1` got 204, but no `SELECT` gave it, whichever policy it named. `SHOW RETENTION POLICIES` listed `autogen` twice. On real processes, release 0.6.0 omits the point too.

**Cause.** InfluxQL took `autogen` to mean only the series without `_rp`.

**Fix.** It also means those with `_rp="autogen"`, as with the database `_none`. That covers stored series, and every way to write.

**Tests.** `TestALabelMayNameTheDefaultPolicy`.

**Cost.** A device that is written both with and without the tag is still two series. A `SELECT` now gives the points of both, also where they share a time, and a sample of them is refused without `GROUP BY "_rp"`.
