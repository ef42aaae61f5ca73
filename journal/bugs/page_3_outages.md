# The page joined an outage among dropouts, and broke a line beside a burst

State: fixed
Covers: page_3, page_7, page_9

A tester (a model) whose part was the page found these, the first in a real file of a floating lidar.

| How it showed | Cause | Fix |
|---|---|---|
| 100 minutes of silence from a 10-minute sensor were a break over a day, and joined over 6 or 12 hours | The limit goes by the mean and spread of the shorter intervals, so each dropout raised it for the next | `rhythm.ts` adds a limit for a sensor that mostly keeps one period. It depends on how often readings are missed, and not for how long. A line of under 40 points with an odd interval is judged with its surroundings too |
| An hourly sensor was broken beside a burst, over 1 to 3 hours | The burst had enough points to pass for the pace, so the page never looked around | It looks around if a few gaps take most of the line. A gap next to three alike, and no longer than they, is no outage |
| With the look around refused, an outage was joined and nothing was said | The error only set off a retry, and the line's two points were taken for its pace | The panel says so, and a line with no pace is broken at every gap |

Giving the new limit the old rule's chance of a false outage, e^-10, would still have joined the lidar over 6 hours. It has e^-4, since a false break misleads less than a false line.
The API's `"gaps": "auto"` had the same fault, and got the same rule later. A test holds the page's copy to it.

**Test.** The first three tests of `misleading.test.ts`, which failed before.

**Cost.** More lines get a look around, which is one to three small requests for each size of look.
