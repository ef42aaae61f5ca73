# A device's text became a spreadsheet's formula

State: fixed
Covers: csv_text_becomes_formula

**Found by** a model that tested release 0.6.0.

**How it showed.** LibreOffice ran `RUN;=40+2;` in InfluxQL's CSV, and such a label in the CSV of `export` and `query`, when it split at semicolons.

**Cause.** Text had three encoders, and selectors none. Only that of tables knew of semicolons. Reports and the page's download had the same hole.

**Fix.** `flat.Quoting` is the one encoder, and `flat.Unquote` its inverse. Selectors escape such semicolons within their own quotes. Giving InfluxQL all the quotes of a table lost: `/var` and `10.0.0.1` would differ from InfluxDB's CSV, for no gain.

**Test.** `TestCSVHoldsNoFormulaHoweverItIsSplit`, `TestNoCSVHasAFormulaAfterASemicolon`, `FuzzTextStaysText`, the page's test of CSV, and the mutant `csv-inner-formula`.

**Cost.** InfluxQL's CSV has quotes in place of its apostrophe, and also around words such as `None`.
