# Sums at the edges of pieces: exact, or short and proved
Status: current.

## The problem

A dashboard must fit in 64 MiB for any signal, up to 400 slices a series. That is 80,000 pieces, or 840 bytes each.
`BenchmarkBudget` showed random bits moving 76 MiB: each piece sends two exact sums and gets two back with every walk,
and such a sum takes about 330 bytes where an ordinary one takes 30.

## Options

- *Bill them and refuse.* The manifest does not know how long the sums are, and the dashboard is promised to fit.
- *Pack the digits more tightly.* 2,098 bits are still 263 bytes. Four of them pass 840.
- *Send the first digits and a bound, and prove the pick* (chosen). Random bits now move 35 MiB and hold 38, the same as a noisy walk.

## What we nearly got wrong

Our first thought was to walk with the lowest and the highest possible sum, and accept a pick on which they agree. That is
not enough: an area is an absolute value, so a point can win at both ends, on opposite sides of the line, and lose in
between. The pick must also keep its side.

## What is left

Where huge values cancel exactly, the dropped digits decide. `TestShortenedSumsAreProvedOrFetchedInFull` builds such series;
145 of its 3,000 charts fetch some sums in full, and the test fails if that step is taken out. At first one doubt began the whole series again, which
[passed the budget](bugs/known_k29_budget_not_kept.md). Now only the piece in doubt gets its sums in full.
