# Statements that differed from InfluxDB's without a word

State: fixed
Covers: fill_zero_silent_field, where_cast_ignored, nested_transformations_look_back, top_by_field_shows_null, distinct_desc_other_values, difference_of_lowest_values

Found by the testers of InfluxQL and of clients and connectors, which are models. Each gave status 200.

| How it showed | Cause | Fix |
|---|---|---|
| `mean(a) + mean(b)` with `fill(0)` was null once `b` had been quiet since Monday | Only known fields were filled | A function whose type does not depend on its field is always filled |
| `wind::integer = 8` counted nothing | The cast was ignored | It cuts off the fraction, and integers divide to an integer. `::string` and `::unsigned` are errors |
| `difference(difference(...))` had an extra first row | Each stage read a window more | A statement reads one, or as many as its moving average has |
| `top(v, FIELD, n)` showed null | Any name was taken for a tag | An error |
| `distinct` with `DESC LIMIT` gave the last values | A window's values were reversed with the windows | They keep their order |
| `difference(v)` over two series followed the lower | Points of one time were ordered by value | An error that asks for `GROUP BY` |
| `*` had fields of other weeks | It listed all time | It lists the weeks of the range |

**Tests.** `TestSubqueriesAndChainsAgreeWithInfluxd` and `TestFiguresOfAFleet`.

**Cost.** A wildcard with a range takes a second listing, and `top` by a name without `::tag` one.

**Wrong guesses.** The report said that InfluxDB follows the first series where times are shared. With three series it follows none: it gave 295 and -296. So there was nothing right to copy.
With `DESC`, InfluxDB orders distinct values by their last times, which a histogram does not keep. The values are the same, and the manual lists the order.
