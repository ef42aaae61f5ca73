# Short windows did not begin as the manual said at a change of clocks

State: fixed
Covers: short_windows_at_clock_change

Found by the tester of open leads, a model.

**How it showed.** With `1h` in Vienna, the repeated hour began a window of its own. The manual said that windows begin when the clocks first reach a multiple.

**Cause.** The manual gave only the rule for windows that are longer than the change. No point was lost or counted twice.

**Fix.** The manual gives both rules, as the tester proposed. The code is unchanged: by the old sentence, one `10m` window would last 70 minutes, and InfluxQL would differ from InfluxDB.
The tester's script holds the product to the old sentence, so it still exits 1.

**Test.** `TestShortWindowsBeginWheneverTheClocksShowAMultiple` holds the code to the new sentence. It passed before too.
