# A label named `__bucket__` was not the user's own

State: fixed
Covers: bucket_label_misleads_rules

**Found by** the model that followed the open leads.

**How it showed.** A tag `__bucket__` put its series under another bucket's rule. A selector saw that label on series that lacked it, so a delete erased them. A CSV export with the label could not be imported.

**Cause.** Rules for buckets were spelt with a made-up label of that name, which `series.Value` gave to every caller, and which a stored label overrode. No write refused the name.

**Fix.** It is a label like any other. Rules name the bucket by a label that is not UTF-8, which no series can have, and only their filter knows it. Rules of cluster version 3
are read as they were. Refusing the name in writes would not have helped the series that already have it.

**Tests.** `TestBucketIsALabelLikeAnyOther`, and `TestRulesAgreeWithAPlainModel`, which fails under the mutant `bucket-label`. The script passes, and we exported and imported such a series by hand.

**Cost.** A selector that relied on the made-up label, which no manual named, must use `_db` and `_rp`.
