# A rule fails by series

This decision stands.

## The problem

A round had one outcome. A name that was too long, or a step that was too large, stopped the statistics of a whole group, and with them its expiry. Two other errors were dropped, a panic would have ended each leader in turn, and a group whose leaders changed every 10 s repeated the same second of work.

## The rule

What fails stays marked, and nothing else waits for it. The marks already outlast leaders, hold expiry back and travel with a device, so a failure needs little of its own.

| Failure | What follows |
|---|---|
| A result cannot be stored: its name, its labels, or no room | It is rejected, and the step stores the others |
| A step fails or panics | Its devices go last, in steps of half the size |
| A step times out | The same with an eighth, as each try costs 5 s. A lone device gets a quarter of the span, and more time |
| A lone device fails | Statistics try each of its series apart. A live job moves to the backlog, so that the due time goes on |

A lane gives failed steps a second of each round, and then rests for twice what it has wasted.

## Options

| Option | Why not |
|---|---|
| Skip a series that can never be stored, by its name alone | Its points would expire with no statistics. It also does nothing for a full index or a lost slice |
| One step size for the whole rule, halved and doubled | The sound devices make it grow again, so the bad one is never alone until they are all done |
| Keep the halves of a failed step on a stack | That is lost with the round, which a single timeout outlasts. A size for each device carries over by itself |
| Keep only the device's mark | It was built first, and is what cluster version 7 does. The sound fields of that device then never expire, and their history is redone from its end in every round. So version 8 keeps the failed spans apart, with the names of their series |
| Remember in memory what was done in doubt | The next leader lacks it, which is the very case. Moving it to the backlog needs no new format |

## What we got wrong

The first version named a rejected result by a source that one caller had left out. The rejection went to no device, the marks were cleared, and the rule said `ok` with a full index. The tester's script passed, as it looked only at the senders. A rejection with no source now fails its whole step.

## Those who are no admins

Their rule could keep every point that they can read for good, by letting its token expire. A limit in the points' own time would cost a sound rule its history whenever a retention is set while it catches up. So the week counts from when the rule was first seen stopped, or the series first failed, and that time is stored.

## Cost

A leader keeps about 100 bytes for each device that has failed. A group stores a failed device's key, names and at most 16 spans. With no failure, a step costs one timer more.
