# A name that was not UTF-8 named another series

State: fixed
Covers: go_label_splits

**Found by** the model that tested clients and connectors.

**How it showed.** The Go client stored two turbines as one series if a label had the byte 0xFF, and returned nil.

**Cause.** That byte separates a device's labels, and `NewDevice` did not look for it. The same mistake was in JSON: both the client and the node put U+FFFD for a bad byte, so a delete could name another series.

**Fix.** `NewDevice` keeps such a label in one piece, so the node refuses it. The client and the node refuse JSON that is not UTF-8.

**Tests.** `TestALabelThatIsNotUTF8NamesNoOtherSeries` and `TestABodyThatIsNotUTF8IsRefused`, which fail under their mutants. The script passes.

**Cost.** None.
