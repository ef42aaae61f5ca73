# Nodes took time zones from their machines

State: fixed
Covers: zones_differ_by_machine

A lead from the tester of reads, a model.

**How it showed.** A node whose machine had other rules for a zone gave other days, with status 200.

**Cause.** Package `time` prefers the machine's rules to those in the program.

**Fix.** Package `zones` reads only the copy in the program, for `timezone` and for `tz()`.

**Test.** `TestZonesDoNotDependOnTheMachine`.

**Cost.** 400 KB in the program. A change in a country's rules needs a new release, with `zoneinfo.zip` copied from a newer Go.
