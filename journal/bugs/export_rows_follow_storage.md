# An Arrow export at one token has other bytes after a seal

State: fixed

**Found by** a tester, a model.

**How it showed.** On four real nodes, every other one of 12,000 points was sealed. An export at one token was 64 bytes shorter after the next seal, and one of text 72 bytes, although a token should give the same body.
Decoded, the points and their order were the same. The numbers came in rows of 11,999 and 1, and then in one row. The CSV exports were equal byte for byte. The Arrow exports of release 0.6.0 differ too.

**Cause.** Each piece that the export reads becomes a row, and the pieces end where the points' storage does.

**Fix.** The writer joins a series' pieces, and cuts it every 65,536 points, and text also at 1 MiB. `shardline export` does so again, so its file is the same after a resume.

**Tests.** `TestAnExportAtATokenKeepsItsBytesAcrossASeal` and `TestAnExportsBytesDoNotDependOnItsPieces`.

**Cost.** One more copy of each point, and up to 3 MiB for each export.
