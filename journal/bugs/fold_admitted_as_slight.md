# An aggregate was admitted at a millisecond, whatever its price

State: fixed
Covers: fleet_total_unavailable

**Found by** a new test of a query that is only slow.

**How it showed.** A fleet's total that needed 12 s of a core ran out of time, and was reported as unreachable data or as an overload. Until one of its kind had finished, it also queued among the smallest queries.

**Cause.** A chart whose lines the replicas have all drawn keeps the cost that it entered with. A fold's plans list no series, so all of none were drawn. And no timeout was ever put down to the query's own work.

**Fix.** That rule needs a drawn line. An aggregate or a list of states that times out while every node answers gets `over_budget` if its price is more than its timeout. The client then asks in pages.

**Tests.** `TestAQueryThatIsOnlySlowIsNotUnavailable` fails without either change.

**Cost.** Large aggregates now wait in their own class.
