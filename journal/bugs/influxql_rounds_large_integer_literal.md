# InfluxQL rounded a large integer before it compared

State: fixed

**Found by** the tester of the clients, after release 0.7.0.

**How it showed.** With the integer 2^53 stored, `WHERE id = 9007199254740993` matched it, and `id < 9007199254740993` did not. InfluxDB says the opposite of both.

**Cause.** Every literal became a float64.

**Fix.** No stored integer equals such a literal, so an integer is compared with the nearest float on the proper side of it. A float is still compared with the rounding, as in InfluxDB. Refusing the literal would have broken `id < 9223372036854775807`.

**Tests.** `TestALargeIntegerLiteralIsComparedAsInInfluxDB`.

**Cost.** A condition with such a literal looks up its fields' types. Arithmetic past 2^53 is still in float64.
