# Import gave a sensor its neighbour's times in three more layouts

State: fixed
Covers: import_paired_times_missed, import_misreads_beside_new_guards

**Found by** the tester of clients and connectors, a model.

**How it showed.** Under `t1,power,t2,wind`, `time,power,wind_time,wind` and `Date,Time,power,Time wind,wind`, the wind was stored at the times of the power, with exit 0.

**Cause.** Unix times beside a date, or under a heading that names no time, were taken for values. A column of times of day was compared only under the bare heading `Time`.

**Fix.** Unix times amid the values are compared in every row if they run on within a year of the rows' own. So are times of day that are headed as those of the next column (`rivals.go`).

**Test.** `TestASensorsOwnTimesInAnotherFormStopAnImport` failed for all three.

**Cost.** Such Unix times need `--value-column` if they are meant as values. Those that stand still, such as `boot_time`, do not.

**What failed.** The first version went by headings alone. The model that tested it got past it with `t_wind` or a unit in a heading, and had a counter `energy_lifetime` stopped. The cells now decide.
