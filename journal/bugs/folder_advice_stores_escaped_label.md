# The advice for a folder stored an escaped label

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** For `site=North%20Field`, import advised a label of that spelling, which made other series.

**Cause.** The advice quoted the folder, and a label's name was never decoded.

**Fix.** Name and value are decoded, for the check and for the advice. The check also looks past folders of dates, as in `turbine=T1/2024`.

**Tests.** `TestALabelThatPartitionsAnyTableIsAskedFor`, seen to fail.
