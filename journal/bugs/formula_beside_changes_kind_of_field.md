# A formula changed what another item of its request meant

State: fixed

**Found by** a tester, a model.

**How it showed.** A field with early text and later numbers had no early states alone, and had its text beside a formula on any text.

**Cause.** For such a formula the replicas send both kinds. The gateway then chose by the points up to the range's end, where replicas go by all time.

**Fix.** The gateway asks the replicas which of those fields have numbers, at the snapshot and for all time.

**Tests.** `TestAFieldMeansTheSameWhateverStandsBesideIt`, which failed before.

**Cost.** One more round for such a request.
