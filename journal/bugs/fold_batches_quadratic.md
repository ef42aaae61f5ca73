# Planning an aggregate took time by the square of its windows

State: fixed
Covers: fold_batches_quadratic

**Found by** the model that fixed InfluxQL's bugs, from the code.

**Cause.** For each run, `batchFor` went through all batches of the same holders, of which there is one for each window.

**Fix.** The batches' times are kept in order, and searched by halves.

**Tests.** `TestEachOfVeryManyWindowsFindsItsBatch` takes under a second, and times out without the fix. `TestAPatchGetsABatchThatHasSomeOfItsTime` has times that overlap.

**Cost.** Where one batch's times enclose another's, a later run may get a batch of its own. Answers are the same.
