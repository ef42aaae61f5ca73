# A flood can hold up a bystander, above all as it begins

State: open
Covers: K24, K26

**Found by** the history check's overloads, and the project's records.

**How it showed.** With five nodes on two cores, 3 seeds of 10 failed: another client's request took up to 1.43 s in `write-flood`, and a dashboard was refused in `slow-readers` (K24). A flood's first refusals took as long (K26).

**Cause.** A write is priced by its points alone (`request` in internal/gateway/write/door.go), and the door learns of a queue only from writes that are late. So a calm door lets in hundreds of small writes that each go to every group. Leaders take no turns over writes, and messages none at all, so a bystander waits behind them. The refusal in `slow-readers` has not been traced.

**Fix.** None was tried. A price for each group would narrow the first wave, but bundles make a group cheap where writes are many, so it needs measuring.

**Tests.** `TestAFloodsFirstWaveHoldsUpNoBystander` is expected to fail, and was seen to. Two other simulated floods held up no bystander: writes whose points were 400 times as costly as they seemed, and a load that crept past the capacity. That points at messages, and not at points.
`TestLargeOverloadsHoldUpNoBystander`, behind the tag `large` (docs/history-check.md), repeats the real overloads. It was run once, on a busy host, and its first seed failed: a dashboard took 1.3 s in `write-flood`.

**Cost.** None.
