# Windows at the sensor's rate took quadratic time

State: fixed
Covers: aggregate_at_sensor_rate_times_out

Found by the tester of reads, a model.

**How it showed.** Two series of ten years by their own interval got 503 from an idle cluster.

**Cause.** `Part.AppendRanks` went through every run for each window.

**Fix.** It searches for the run of the next time, and stops after the last. The script's request takes 1.2 s.

**Test.** `TestWindowsAtTheSensorsRateTakeLinearTime` compares two ways of finding the same windows: 4 times apart with the fix, and 600 without.

**Cost.** A binary search for each run that has one of the times. Charts use the same function.
