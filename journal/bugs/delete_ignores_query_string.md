# A delete ignored `dry_run` in its URL, and deleted

State: fixed
Covers: delete_ignores_query_string

Found by a tester, a model. Release 0.6.0 has it too.

**How it showed.** `POST /api/v1/admin/delete?dry_run=true` deleted for good, and `?start=now-1h&end=now` deleted all of time. Both got 200.

**Cause.** Each handler read the parameters that it wanted, and only that of replacements refused the rest. A look at the other routes found more of the kind.

- A restore with `"dry_run": true` restored, and left no record in the audit trail. A prune ignored `series`, `start` and `end`.
- The admin endpoints ignored all text after the first JSON object. A seal, the baton and the delete of a board ignored their bodies.
- A write ignored a misspelt `precision` or `db`, the second of two values, and an `accept_partial` or a `baton` on a route that has none.

**Fix.** One table lists the parameters of each change, and a route that is not in it takes none. All JSON bodies go through one strict decoder. A request about backups may have only its action's fields.

**Tests.** `TestAChangeWithAnUnknownParameterIsRefused`, which tries every route, `TestAChangeThatTakesNoFieldsRefusesAny` and `TestNoAdministrativeChangeIgnoresASetting`.
`TestTwoStringsOfOneCodeDifferInEveryWriteAndQuery` marked its writes with a made-up parameter, and now uses `org`.

**Cost.** The first fix also refused a collector's own parameters, on which it would have dropped its points after an upgrade. Those are ignored again, and so is a misspelt `precision` or `db`.
