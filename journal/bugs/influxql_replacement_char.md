# Points that InfluxQL could not name

State: fixed
Covers: influxql_replacement_char, slash_database_default_policy, write_to_none_unreadable

Found by the testers of InfluxQL and of clients and connectors, which are models.

| How it showed | Cause | Fix |
|---|---|---|
| A name with U+FFFD broke its measurement | Selectors were quoted by `strconv` | They use `series.Quote` |
| The default policy that `wind/long` listed could not be read | It was always `autogen` | It is the one after the slash |
| A write to the database or measurement `_none` was never shown | `_none` meant only "no label" | It means that, or the label `_none` |

Reading both spellings reaches the points that are already stored, which refusing or renaming the write would not. If `FROM` is a pattern or a list and a field has both spellings of the measurement, an aggregate is an error, since the two are folded apart.

**Test.** `TestWhatIsWrittenCanBeReadByItsNames`. There is no cost.
