# Holding SQL to its memory and its timeout
Status: current. [sql-engine](sql-engine.md) has the engine.

## The problem

At first only the nodes that keep rows drew on `--memory`. Three [statements](bugs/sql_holds_uncounted_memory.md) took a process with 32 MiB past 600, and reading the code showed a dozen more ways.

## The rule

Whatever can be large is taken from the budget, and looks whether its statement must stop. `value.Settings` carries both limits, as it already reaches the planner and every function.

| Part | Choice | What lost |
|---|---|---|
| Planning | The binder takes 256 bytes a step, and later passes take what they copy. One function, `tree.Substitute`, copies expressions into others, up to 200 parts | Counting the finished plan comes too late |
| Functions | `Function.Body` reserves 8 bytes for each byte of long arguments, or 64 to parse `jsonb` or an array, and copies the result | A copy in each function that cuts a text. Casts, arrays and `strings.Map` keep long buffers too, so one would be missed |
| Patterns | Instructions are counted before compiling. A search of over 2^20 steps reads its text through a reader that ends at a cancel | The old limit on length times length missed `{99}`, and a search for each match of `g` |
| Stopping | A flag, read at every row and every call on a long value | Looking every 4,096 steps. A step can be a comparison of two documents, of 30 ms |
| Answers of the cluster | The client counts each as it reads it. One that is over the page's size is dropped, and its length tells the pager how to divide | Reserving a page's room before asking: 500 small statements would reserve it all. Counting after decoding: they could all decode at once |
| A page's size | A 32nd of the free memory, times the free share. That is 32 MiB on an idle server with 1 GiB | A fixed share of what is free halves that with every 22 idle cursors, and so soon leaves nothing for their fixed costs |
| Fairness | The last 16th of the budget is only for connections that hold under a 256th of it, or 1 MiB, and not for cursors | We first went by size alone, and 38 small cursors then took all of 32 MiB. Ending idle cursors early would break the ten minutes that they are promised |

## What it costs

- One connection can hold 15/16 of `--memory`. A statement with a very long text, or a function of one, may now get `53200` where it used memory that was not its own.
- An answer that is over the page's size is computed once in vain.
- A pattern may have 256 KiB, where it was 1 MiB. Compiling cannot be interrupted, and took up to 7.7 s for 900 kB on a busy host. For the same reason a cast reads at most 2 MiB.
- In `BenchmarkRun`, three times in turn on a busy host, a row of most statements costs the same within the noise. A call with a text among its arguments costs more: groups by hour took 69 to 111 ns a row, where they took 50 to 90.

## What we got wrong

A second reader, a model, found three regressions, none of which gave a wrong row.

- Counting each row of a join walked every array in it, so `unnest(array_agg(p))` took quadratic time. An array now knows its size.
- Every function of an array reserved 64 times its size, which is right only for parsing one.
- `sampled` took a page that was too long for a reason to halve its steps, which leaves a fleet's answer as long as it was. It now divides the series.

## What is still not counted

A sort compares `jsonb` by decoding two documents at a time, and the pager holds its list of a label's values. Both are left to the room that the process has beside its budget.
