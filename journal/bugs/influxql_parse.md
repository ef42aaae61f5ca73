# Queries were parsed and divided before any admission

State: fixed
Covers: influxql_parse, calendar_flood

Found by the tester of crashes and limits, a model.

**How it showed.** 64 KiB of brackets, 100 at a time, took a node of 256 MiB to 1.5 GB. 200 aggregates at a time with a `timezone` caused elections.

**Cause.** The parser recurses at each bracket, its library is quadratic in a condition's depth, and a calendar lists up to 100,000 edges. All ran in the handler, with no lease and no turn.

**Fix.** A query may have 8,192 opening parentheses, and a condition 512 levels. Parsing, taking the range from a condition and listing a calendar go through `prepare`, which leases memory and takes a turn for any step over 128 KiB.

**Tests.** `TestCostlyPreparationIsAdmittedOrRefused`, `TestDeepExpressionsAreRefusedBeforeTheyAreWorkedOn`, `TestALongCalendarIsListedOnATurn`.

**Cost.** Queries of over about 1 KB, and calendars of over 4,096 windows, may wait for a turn or get `overloaded`.
