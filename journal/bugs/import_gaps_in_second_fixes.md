# Four of `import`'s fixes each left a neighbouring case

State: fixed
Covers: sparse_version_settles_decimal_commas, na_beside_state_word_merged, day_values_at_time_of_max, extreme_time_strays_after_sample, constant_columns_with_nan_hide_devices

**Found by** the model that tested those fixes. 0.4.0 has all four.

**How it showed.** Each file was stored wrongly with exit 0. A version in few rows, or eight among a fleet, settled the decimal mark. A device `NA` was merged with `NO` or `7`. A day's values were stored at `Time of max`. A gust's times left their rows from row 2,500 on.

**Cause.** Different values were counted across devices, with text, and against the column's own cells. A column of one name and `NA` did not count as varying, so nothing watched its turns. The extreme's heading had to share words with a value's. Only the sample's rows were weighed.

**Fix.** Readings are the first device's numbers, held against its rows. Any word makes a column vary. Beside plain dates and several values, any heading of an extreme is a doubt. Every row of an extreme's time is weighed.

**Tests.** Four tests of `evidence_test.go` failed without the fix.

**Cost.** A few more files need `--decimal` or `--time-column`.

**What went wrong.** Each first fix was made for the script's file, and not for its kind. And letting `NaN` make a column vary let six constant columns take the places of the witnesses of turns, which merged devices. I had seen that and judged it slight. The tester showed it within minutes, and `TestConstantColumnsWithNoValueHideNoDevices` failed on it.
