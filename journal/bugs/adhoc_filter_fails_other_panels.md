# Grafana's ad hoc filter failed the panels of other measurements

State: fixed

**Found by** a tester, a model, from Grafana's source.

**How it showed.** `"turbine" != 'T2'` is added to every statement of a board. The mast's panel got an error about skipped strings.

**Cause.** A name that is compared with text had to be a tag of the measurement itself.

**Fix.** A tag of any measurement in the database will do.

**Tests.** `TestAnAdHocFilterOnAnotherMeasurementsTagIsAsInInfluxDB`.

**Cost.** A skipped string is taken for an empty tag if another measurement has a tag of its name.
