# A fleet's sparse points are added in place
Status: current.

**Problem.** A week of ten-minute totals of 40,000 turbines has as many windows as points. Each point became a summary, an encoded cell with its exact sum, and an item in a merge of sheets: 500 ns, where decoding it takes 3.

Three nodes shared two cores of a busy host, with the fleet of `experiments/analysts`. The answers had the same bytes.

| Option | Ten-minute totals | Hourly |
|---|---|---|
| A sheet for each series | 11.3 s | 2.1 s |
| **A cell for each window, which takes the points of all series** | 0.57 to 0.63 s | 0.50 to 0.68 s |

A cell's sum is two floats, with error-free additions. A value that they cannot take goes to an `exact.Total`, so the sum stays exact, and a week's cells take 32 KB and not 360. Cells of totals alone were not built.
A stretch is tallied up to 24 points a window. At 36, the sheets took 0.60 s, so the two ways cost about the same there.

What is left is a third for the additions, a quarter for listing the series twice, and an eighth for decoding.
