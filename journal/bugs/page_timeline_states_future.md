# A timeline stated the future

State: fixed

**Found by** a tester, a model.

**How it showed.** A range that began in 12 hours showed "RUN 1d".

**Cause.** Only a span that began before now was cut, and the windows that stand in for too many spans never were.

**Fix.** Both end at now. A last point that is stamped later is an instant.

**Tests.** `holding.test.ts`.

**Cost.** None.
