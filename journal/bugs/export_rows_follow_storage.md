# An Arrow export at one token has other bytes after a seal

State: open

**Found by** a tester, a model.

**How it showed.** On four real nodes, every other one of 12,000 points was sealed. An export at one token was 64 bytes shorter after the next seal, and one of text 72 bytes, although a token should give the same body.
Decoded, the points and their order were the same. The numbers came in rows of 11,999 and 1, and then in one row. The CSV exports were equal byte for byte. The Arrow exports of release 0.6.0 differ too.

**Cause.** Each piece that the export reads becomes a row, and the pieces end where the points' storage does.

**Fix.** None was tried. The writer would have to join and cut a series' pieces by its points alone.

**Tests.** `TestAnExportAtATokenKeepsItsBytesAcrossASeal` is expected to fail. It also checks every point of both exports.

**Cost.** None.
