# Sound files with two rows of headings are refused

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** `import` refuses these files with "headings repeat", and stores nothing. Release 0.6.0 loads them.

| First row | Second row | Holds |
|---|---|---|
| `,,T1,,T2,` | `Time,Event,wind,temp,wind,temp` | Words under `Event`. `--skip-column` does not help |
| `Time,T1,,T2,,` | `,power,wind,power,wind,Operator` | Nothing under `Operator` |
| `Time,T1,,,T2,,` | `,power,wind,quality,power,wind,quality` | Words under `quality` |
| `Time,wind,Flag,oil,Flag,Comment` | `UTC,m/s,,C,,` | Words under `Flag` |
| `,T1,,,T2,,` | `time,p,w,state,p,w,state` | Only numbers |

For the first four, the draft of `--print-mapping` names the numbers as 0.6.0 did. For the last it has `T1 p` where 0.6.0 had `p`, and `--heading-line 2` gives the old names.
The error's other advice for the third, `--heading-line 1`, gives names such as `column_3`.

**Cause.** The fix of [worded_state_renames_neighbours](worded_state_renames_neighbours.md) refuses a file whose headings and whose columns of numbers suggest different names.
By the code, captions that fill under half of the headed columns count for nothing, two of `Flag` make the row of units win, and a `state` is expected to hold words.

**Fix.** [Names](../import-asks.md#names) follow from the rows above the data alone, so there is no second reading to disagree with. All five load, the last as `T1 p`.

**Tests.** `TestAnOutageRenamesNoColumn` has each, with every pattern of outages.
