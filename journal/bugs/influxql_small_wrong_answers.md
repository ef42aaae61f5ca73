# Small differences from InfluxDB that were not listed

State: fixed

**Found by** testers, which were models, and the comparison with influxd.

**How it showed.** See the table.

| Case | Cause |
|---|---|
| 9223372036854771712 came as 9223372036854772000 | The shortest digits of the float were padded |
| `mode` of text with no repeats was not the lowest | The store ranks codes |
| `SELECT (mode)` and `mean(mode)` were empty | Only some places in the list were looked at for text |
| `SELECT mode` was empty where `SELECT mode, power` had the text | One went by all time, and the other by the range's weeks |
| `top(power, mode, 1)` took a field of text for a tag | Only numbers were looked for |
| An integer `% 0` was null | The list was compiled without the stored types |
| `non_negative_difference` lacked the row after a one-point `stddev` | That null is kept as infinity, so the step was a fall |
| `SHOW SERIES` had another order | It sorted the escaped keys |

**Cause.** In the table.

**Fix.** Each now gives InfluxDB's rows, or an error that names the cause. Three more differences are faults of InfluxDB 1.6, and are now listed: `abs` of an integer, `integral` of integers by windows, and a `moving_average` that stays null.

**Tests.** `TestOddValuesAndKeysAgreeWithInfluxd`, `TestABareNameMeansWhatItsWeeksHaveAsInInfluxDB` and `TestStatementsOnTextAgreeWithInfluxdOrNameTheCause`, which all failed before.
