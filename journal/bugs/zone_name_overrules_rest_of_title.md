# A zone's name overruled the rest of a title

State: fixed

**Found by** a model that tested import.

**How it showed.** `All times are UTC (site: Europe/Berlin)` and `Europe/Berlin (no DST)` were read as Berlin's time, and a column with `EST` and `EDT` passed under `--timezone -05:00`. Points were hours off, with exit 0.

**Cause.** Reading stopped at the first name. A denial of summer time was dropped, and `--timezone` stood for any unclear cell.

**Fix.** The words beside a name are read as those beside an offset are. Offsets and abbreviations there must cover both of the zone's seasons. A denial of summer time is held against the zone, and a column's names as those of the layout `MST` are.

**Tests.** `TestAZonesNameOverrulesNothingBesideIt` and `TestAColumnOfZonesNamesIsHeldAgainstTheFlag`, seen to fail.

**Cost.** `Europe/Berlin (UTC+1)` and `Europe/Berlin (CET)` need `--timezone`.
