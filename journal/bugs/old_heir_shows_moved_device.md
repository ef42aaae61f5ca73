# An old heir shows a device that it had given away

State: fixed

After an override, a giver's heir from before a transfer had the devices, and so did their taker. Charts had each line twice and a dry run counted double, until the heir logged a `Settle` half a second later. Tokens from before that stayed wrong.

**Cause.** A group took a generation that it had not heard of for one that left its devices alone. That holds only if its log is whole.

**Fix.** A group answers only for generations that it knew at the snapshot's index: see `internal/storage/state/generation.go`. A `Settle` now follows a fresh read of the control group, and says up to which index the log is in step with it. A leap of the index since then is a gap.
The same rule refuses a generation older than the group's, which only givers did before.

| Option | Outcome |
|---|---|
| Settle before the heir serves | Leaves older tokens wrong, and needs the control group, which an override restarts last |
| Filter each read by the topology's map | A hash for each device of each read, and the map of an older token is gone |
| Tell every group of a round before it ends | One more entry in every group for each round, and any group without a leader would fail it |

An override ends by having its heirs settle.
A reign leaps too, though it loses nothing covered. No group can get in step during a round, so one that a reign or an override interrupts now fails. Before that, a group with no part in it refused a read in seed 16 of `TestAnOverrideAtEachStepOfATransferLosesNoDevice`.

**Tests.** `TestAnOldHeirOfAGiverShowsNoDeviceAfterItsTransfer`, `TestAGroupAnswersOnlyForGenerationsThatItKnows` and `TestAnEarlierOverrideFailsNoReadWhenTransfersBegin`. An export did not show the fault, so the first uses charts.
