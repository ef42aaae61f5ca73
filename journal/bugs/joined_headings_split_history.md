# Import gave a nightly file's columns new names

State: fixed

**Found by** a tester, a model, before the release.

**How it showed.** Under `,T1,,,T2,,` and `time,p,w,r,p,w,r`, release 0.6.1 stored `p` and the new rule `T1 p`, with exit 0. A title in the second cell, over headings with a gap, went into every name: `Export July p`.

**Cause.** The rule for names changed, and nothing compared them with those in use. A row of one cell passed for captions.

**Fix.** Import [asks](../import-asks.md#names) if the cluster has a column under another reading of the two rows. A row of one cell above the headings is joined only by a flag.

**Tests.** `TestJoinedHeadingsSplitNoHistory`, `TestOnlyAColumnsOwnHistoryIsAskedAbout` and `TestATitleBesideAGapInTheHeadingsNamesNoColumn`.
