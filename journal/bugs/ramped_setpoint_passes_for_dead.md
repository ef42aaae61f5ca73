# The page takes a ramped setpoint for a dead sensor

State: fixed

**Found by** a tester of the page's fixes, a model.

**How it showed.** A setpoint was lowered in ten even steps, a minute apart, and then sent no more. `power / cap` drew 14 of 1,440 points, and said `cap for 5m`. Release 0.6.0 drew all.

**Cause.** Those are the very points of a sensor that died after ten readings, whose last value must feed no formula.

The same guess drew 9,738 of 267,840 points of `power - setpoint`, 1,350 of 172,072 where `status = 100`, and five hours of a dead ambient sensor.

**Fix.** None is possible from the points, so the guess is deleted. The page [takes the stored hold, or asks](../holds-on-the-page.md).

**Tests.** The page's `asking.test.ts` and `holds.test.ts`.
