# Import's command merged devices, and it missed some remarks on a zone

State: fixed

**Found by** a tester, a model, before the release.

**How it showed.** For tables under `Turbine: T1` and `Turbine: T2`, the printed command had `--skip-tag-check`, and put both in one series. Times under `TZOffset=120`, `Saat dilimi: +3` or `Ora locale` were read as UTC, with exit 0.

**Cause.** Every caption between rows got the same draft. The signs of a zone lacked a final `+3`, and most words for local time.

**Fix.** A title that comes again with another value gets no draft. Those signs make import ask. A remark with no known sign still passes for a plain title.

**Tests.** `TestNoDraftMergesTablesThatEachHaveTheirOwnCaption` and `TestAShiftOrALocalClockInOtherWordsIsAskedAbout`.
