# A leader that went deaf while idle held up writes for 2.5 s

State: fixed

Found by `TestOneOutageStopsNothingOnColdFiles/deaf`, when another change gave its seeds new histories. Release 0.6.0 fails it on 14 of seeds 1 to 400.

**How it showed.** A write through another node took 2.5 s.

**Cause.** The waiting followers had asked for quick pulses, and the leader went on sending those. But it had no work itself, so it allowed them the silence of idle nodes before it told them that it heard nothing.

**Fix.** A node whose partner's quick pulses break off asks for them, and judges by the quick limit. Quick pulses now end with one that says so, so that this is rare. Judging by the quick limit at once would have been wrong beside older releases, which do not say so.

**Tests.** `TestQuickPulsesThatBreakOffAreAskedFor`. Seeds 1 to 200 of the simulated test pass.

**Cost.** One more pulse when a node becomes idle.
