# An export that was saved again came back with other labels

State: fixed

**Found by** a model that tested import, as a lead.

**How it showed.** With exit 0, the label `a|tag` became `a`, `text` became `label_text`, and the blanks around names and values were lost.

**Cause.** The heading was taken for one of `influx write`. An export with types keeps the name `text` free even if it has no such column, which import did not know. Cells were trimmed.

**Fix.** The headings of an export declare nothing, its labels are `verbatim` unless it [may be padded](padding_becomes_part_of_labels.md), and `label_text` needs a mapping.

**Tests.** `TestLabelsOfAnExportThatWasSavedAgainStayTheSame`, seen to fail.

**Cost.** None.
