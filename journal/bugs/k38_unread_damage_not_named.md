# An `unavailable` error leaves out damage that nothing has read

State: assumption
Covers: K38

**Found by** reading the promise's history.

**How it shows.** All copies of two slices are ruined while their nodes run. A chart stops at the first, and its error does not name the second. No answer is wrong.

**Cause.** Holders know of damage only when they have read it.

**Fix.** The error says what it does not know. Beside `unreachable` it has `unchecked`: the rest of every series that the query had not finished. A series whose steps all came back in the failed round is asked whether it needs more, so that sound series of a one-round chart are in neither list.

**What it replaces.** In 0.5.0 a failing query had the holders read its other files again, at up to 26 MiB a second each. That loaded the disks in every outage, and still missed what could not be read before the timeout.

**What we did not do.** Putting the unread ranges into `unreachable` would call most of a long chart lost in every outage, and a client could no longer ask for the rest.

**What no system can do.** A ruined range cannot be told from a sound one until something has read it. Rereading did that only for small slices on quick disks.

**Tests.** `TestAnErrorNamesWhatNothingHasRead`, also with reads that take 3 s, and `TestAnErrorListsAsUncheckedOnlyTheSeriesThatAreUnfinished`. The mutant is `unchecked`.
