# With a token, an error left out ranges or named other selectors

State: fixed

**Found by** a tester, a model, with the independent history check and by adding named tokens to the project's own.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With three of five nodes down, a chart with a named token got `unavailable` with no ranges. 83 errors in one run broke the promise | The token could not be checked, so nothing read the request | The node parses the request, without running it, and names all that it asks for. Tables and InfluxQL name everything | `TestAReadWhoseTokenCannotBeCheckedNamesItsRanges` |
| An error named `{board="7",guest=""}` where the reader had sent `{board="7"}` | It listed the selectors after the token's scope had narrowed them | It lists them as they came | `TestAnErrorNamesTheSelectorsAsAScopedReaderSentThem` |
| A query with a snapshot's token named a few ranges. A fresh query for the rest failed too, six times in three minutes | Only the fresh query needs the control group. Release 0.5.0 does the same | While half of the control voters are silent, such an error also names its whole scope | `TestAnErrorNamesAllItsScopeWhileTheControlGroupIsDown` |

**Cost.** In the last case, the rest could have been read with the same token for up to 30 s, and the error no longer says so. It still lists the narrower ranges beside the whole, unless the series were named exactly.

**A wrong guess.** The last was first put down to the checker, whose second query drops the token. But a client does the same once its token has expired.
