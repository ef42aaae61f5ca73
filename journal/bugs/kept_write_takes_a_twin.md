# A kept write stored another string with the same hash

State: fixed
Covers: new

**Found by** a tester, a model, which read every place where codes pass from one book to another.

**How it showed.** A write whose sender has left is kept and tried again. If it met its string's twin in the same batch, one was stored in place of the other. No release had text.

**Cause.** `Builder.AddPart` took a part's strings into its own book, but left the part's codes in the column.

**Fix.** It gives each point the code that its string has in the new book, as the other copies do.

**Test.** `TestCopiesOfAPartKeepTwoStringsOfOneCodeApart`.
