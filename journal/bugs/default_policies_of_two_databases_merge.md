# The default policies of two databases merged both in one

State: fixed

**Found by** a tester, a model, before the release.

**How it showed.** A dump had `farm/year`, `farm/week` and `mill/week`. With `--default-policy year --default-policy week`, one for each database, both of the farm's policies went to the same series, with exit 0.

**Cause.** A policy with no database applied to every database that has it.

**Fix.** In a dump of several databases, two such flags that fit one are refused. `DATABASE/POLICY` says which is meant.

**Test.** `TestTheDefaultPolicyOfADumpGetsNoLabel`.
