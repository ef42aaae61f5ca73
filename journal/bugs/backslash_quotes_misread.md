# Quotes that a backslash escapes are misread

State: fixed

**Found by** a model, in release 0.6.1.

**How it showed.** The backslashes stayed in the text, with exit 0. With a comma after such a quote, the row was refused, and no flag helped.

**Cause.** Import reads stray quotes leniently, for cells such as `5" pipe`.

**Fix.** A record that has a backslash before a quote, and is no valid CSV, makes import ask for `--escape`. `"C:\logs\"` is valid, and loads as before.

**Tests.** `TestBackslashesBeforeQuotesAreAskedAbout` and `FuzzEscapedCellsComeBack`.
