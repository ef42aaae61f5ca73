# A device that is seldom on, and changes a tag, counted as two

State: fixed

**Found by** a tester, a model.

**How it showed.** A heater with three sessions, the middle one in another mode, got 6 kWh for 5, with no error.

**Cause.** Series were added up unless their times showed turns, and joined if they did. Times cannot show either.

**Fix.** A group is added up only if its series are [shown to be separate devices](../series-that-take-turns.md), and is otherwise refused with the way to ask for each meaning. Our wrong guess was that any series whose steps lie within one doubling is steady: a relayed one that skips one or two beats passed for that.

**Tests.** `TestTheIntegralOfAFleetIsRightOrRefused`, which failed before, and `TestSeriesThatMayBeOneDeviceAreRefused`.

**Cost.** A device whose tag changes needs a subquery, where 0.6.0 often joined it rightly. So do devices that report at random times of their own.
