# `CopyAggregates` passed on an answer that was cut short

State: fixed
Covers: new

**Found by** the model that tested clients and connectors in the second session, as a lead from reading.

**How it showed.** Behind a proxy that ends a cut answer properly, the Go client copied part of an aggregate's answer with no error. It was shown with a mock, and not with a real proxy.

**Cause.** The fix of cut answers gave the check to `CopyChart` alone.

**Fix.** Both go through `copyWhole`.

**Tests.** `TestCopyChartRefusesACutAnswer` failed for aggregates without the fix.

**Cost.** None.
