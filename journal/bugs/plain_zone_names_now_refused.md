# Files with one clear zone were refused

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** `Europe/Berlin (MEZ/MESZ)` needed `--timezone`, and a column of `SGT` was refused under `Asia/Singapore`.

**Cause.** Only the zone database's own abbreviations were known, and it has numbers for many zones.

**Fix.** Other names of both seasons, words for a zone and a logging interval may stand beside a name. Abbreviations that the database has as numbers are held against those.

**Tests.** `TestWhatAgreesWithAZonesNameLeavesItClear`, seen to fail.

**Cost.** Other unknown words beside a name still need `--timezone`, as they may say that the clock never changed.
