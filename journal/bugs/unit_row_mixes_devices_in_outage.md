# A row of units mixed turbines in an outage

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** With `power` three times, between `T1,T2,T3` and `kW,kW,MW`, T2 went to `power kW` while T1 said `fault`, and T1 went there while T2 did. Exit 0.

**Cause.** The units were joined on if they told apart the columns that had numbers.

**Fix.** The file is refused if numbers in place of a twin's words would change a name.

**Tests.** `TestAnOutageRenamesNoColumn`, seen to fail.
