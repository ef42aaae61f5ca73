# Some routes had no turn, no deadline or no guard against a panic

State: fixed
Covers: work_outside_admission

**Found by** reading, by the model that tested crashes and limits. There are no scripts.

| Fault | Fix | Test |
|---|---|---|
| Selectors were compiled, and remote writes decoded, on no turn | Long queries, those with over eight patterns, and large remote writes take turns | `TestLargeParsesWaitForTheCores` |
| A panic while spooling, encoding JSON, storing a bulk part or deleting with progress ended the process | It ends the request | `TestABugWhileSpoolingEndsOnlyItsAnswer` and three like it |
| A look-up of just under 1 MiB of selectors got 431, as its URL is longer | Headers may have 1.5 MiB at the least `--memory`, and all that escaping can need from 523 MiB | `TestAURLHasRoomForAMiBOfEscapedSelectors` |
| A seal waited ten minutes for a group with no majority | It gets a 503 that names the group after 10 s | `TestASealSaysThatAGroupHasNoMajority` |

**Cost.** Such a query gets 503 if it finds no turn within 833 ms. A 431 still has no JSON body, as net/http writes it.

**A wrong guess.** Drawing lines at a replica was thought to lack a guard, but it runs inside `answerTasks`, which has one.
