# An alert with a field's name spoiled the answers about that field

State: fixed

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** A reader named an alert `power`. Everyone's `power{site="north"}` then had its ones and zeros, and a mean fell from 1,500 to 766.

**Cause.** Episodes have the rule's name and the device's labels, and a selector without a measurement picks all.

**Fix.** The gateway leaves out episodes whose name a field has too, unless the selector spells out `_alerts`. It finds that out at the query's snapshot, so a field that comes later counts as well.

**Tests.** `TestEpisodesChangeNoAnswerAboutAField`.
