# The page takes a ramped setpoint for a dead sensor

State: open

**Found by** a tester of the page's fixes, a model.

**How it showed.** A setpoint was lowered in ten even steps, a minute apart, and then sent no more. `power / cap` drew 14 of 1,440 points, and said `cap for 5m`. Release 0.6.0 drew all.

**Cause.** Those are the very points of a sensor that died after ten readings, whose last value must feed no formula.

**Fix.** None is possible from the points. A rule that lets a short, even ramp hold was weighed. It would draw false values for such a sensor, whereas now the page leaves out true ones, and shows the limit that does it.

**Tests.** The page's "a setpoint that was ramped goes on holding" is expected to fail.
