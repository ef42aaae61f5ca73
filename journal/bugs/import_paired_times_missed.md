# Import gave a sensor its neighbour's times in three more layouts

State: fixed
Covers: import_paired_times_missed

**Found by** the tester of clients and connectors, a model.

**How it showed.** Under `t1,power,t2,wind`, `time,power,wind_time,wind` and `Date,Time,power,Time wind,wind`, the wind was stored at the times of the power, with exit 0.

**Cause.** Unix times beside a date, or under a heading that names no time, were taken for values. A column of times of day was compared only under the bare heading `Time`.

**Fix.** Such a column is compared in every row if it is headed like the row's time, or as the time of its neighbour (`rivals.go`).

**Test.** `TestASensorsOwnTimesInAnotherFormStopAnImport` failed for all three.

**Cost.** Unix times that are named for a neighbour and are meant as values need `--value-column`. Those under an unrelated heading, such as `boot_time`, are still values.
