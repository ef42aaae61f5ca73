# The page left some slips and failures unexplained

State: fixed

**Found by** testers of the page, models, on release 0.7.0.

| How it showed | Cause | Fix |
|---|---|---|
| Boards kept its error after an outage | It asked only when its search changed | It asks again while the failure may pass |
| A mast's panel matched nothing once its board turned to another site | Each new selector got the board's variables | A selector does not follow a label that its own matchers settle. Dropping the mast lost, as the user chose it |
| An alert's panel opened out of sight | It is added at the top | The page scrolls to it |
| A scoped token saw no episodes, and no reason | Only a panel with no timeline at all said so, and not why | It says that the token may not read them |
| An open alert was a green "1", in a lane that did not name its rule | Episodes were numbers like any others | They are `alert` and `no alert`, under the rule's name |
| One state had two colours | Each panel settled clashes by itself | The page gives out the neutral colours |
| A slow sensor's line left through the top | The scale has only the points in the range | It stays level, as it does where it would be steep. Widening the scale lost: a spike beyond the edge flattened the chart |
| Band beside Against was dropped, and a Hold did nothing | Only the dialog checked the first, and nothing the second | The panel says so |
| `mode = "RUN"` got "Check the spelling" | Double quotes name a field | It names the single quotes |
| A variable with a space after it found nothing | The value was taken as typed | It is trimmed, unless a suggestion has the space |

**Tests.** `hints.test.ts`, `alerting.test.ts` and `states.test.ts`.
