# Where tokens, boards and the trail are kept, and how a scope applies

**Problem.** There may be 40,000 tokens and a trail that only grows. They must be as safe as points, must not slow the cut, and may cost a post under 2%. A revocation must hold on a node that never heard of it.
The options that lost were weighed on paper, and not built.

## Their home

| Option | Outcome |
|---|---|
| The topology | Each edit would log 7 MB, and every node would get them |
| The control group's state | As available as the cut. But its checkpoints, and its audit every 20 s, would stop cuts while they encode tens of MiB |
| A Raft group of their own, as [first designed](formats-of-version-5.md) | Placement, reigns, overrides, the cut, status and backups all know two kinds of group. Each would need a third |
| **Tables in the first home group's state** | Chosen: one entry and one field, and all recovery is inherited. That group's checkpoints grow by up to 64 MiB |

The price is that new tokens, boards and the trail wait while that group has no leader. Known tokens do not, as their lease comes from the control group.

## Revocation

| Option | Outcome |
|---|---|
| Read the cut before each request | No clock. But it adds a round to each lone write, and the goroutine that reads posts cannot wait |
| Check afterwards, with the cut that the request has read or covered anyway | Free, but a revoked writer's points are stored by then |
| Have `revoke` wait for every node | One dead node blocks it |
| **A lease of 2 s, which `revoke` waits out** | Chosen. The topology has one number, which changes with each revocation. A node in use reads the cut twice a second, and the tokens only if that number has changed or it meets an unknown one |

This is the one promise that rests on clocks. The lease ends when either the monotonic or the wall clock says so, since a suspended machine stops the first.
A copy follows by versions, and compares a digest. So a missed removal, an override and a restore need no cases of their own.

## What 40,000 tokens cost

`BenchmarkPost` finds a token among them and checks its device in 2.0 µs, so we took the cost for small. But in a running node all of that misses the caches, and posts cost 3 to 4% more than with one shared token.

| Design | Share of the nodes' CPU in the check, by `perf`, for 12,000 turbines |
|---|---|
| Parse the header, hash the token twice and look it up, for each post (`Guard.check`, which other requests still use) | 2.15% |
| Keep the caller until the lease ends | Not built: a lease is 2 s, and a turbine posts every 4 |
| **A connection keeps a ticket, which holds while the lease does and the grants' digest is the same** | 0.17% |

The scope takes 0.4% more, and counting by client for `top` 0.4%. That is about 1% in all.

On a quiet host, with `waysin -devices 18000 -every 2s -duration 20s -tls -steady`, in turn with and without `-named -spare-tokens 22000`:

| CPU ns a point | Shared token | 40,000 tokens, of which 18,000 post | Between the medians |
|---|---|---|---|
| With the seal | 2,083, 1,562, 1,642 | 1,696, 1,550, 1,669 | 1.6% |
| Before it | 1,235, 1,022, 1,079 | 1,118, 1,071, 1,123 | 3.6% |

The runs differ by more than that. One generator may open only 20,000 files, so not all tokens posted.
Dashboards of 60 series over an hour took 4.91 ms of CPU with the shared token, and 4.98 with a site's, among 40,000. That is 1.5% more over 36 pairs of 3 s, with a standard error of 0.7.

## Scopes

Filtering answers would need code in each route, and totals and errors would still leak. So the gateway joins the scope's matchers to each selector as it sends them to the home groups, and leaves out the series that are named exactly.
The index then does the work. Our first version narrowed a request once, at its start. Formulas make selectors of their own later, so it moved to the two rounds that send any.
Joining texts would have let `{site="south"} # }` hide the scope in a comment, so the matchers are spelt anew unless the selector is a plain one.

## The trail

An action that failed whenever its record did would make exports and overrides depend on one group. So a record waits a second, and then waits in memory.
We first skipped that second while any record was waiting. But `create` always leaves one, as it has no cluster yet, and a test then lost all of a node's first two seconds to a kill.

## How it works in 0.7.0

### An owner's room for boards

An owner's room for boards is checked in a node's copy. So that entry carries the copy's version and the room that is left, and has no effect if more than that has been saved since. The node then checks again.
