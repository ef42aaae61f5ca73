# Four small faults of the page

State: fixed

**Found by** a tester, a model.

**How it showed.** A state of 24 h 59 min read "1d", with no end. A turbine with two points made its fleet's band one mean. Live went on asking after signing out. A change was "by (no token)".

**Cause.** Lengths had two units. The band took its period from the panel's lines. A refresh followed any failure. The stand-in for a caller's name was shown.

**Fix.** Lengths go down to seconds, and a state reads with its end. The band goes by its median series. A refusal for want of a token ends the refreshes. Nobody is named without tokens.

**Tests.** `holding.test.ts`, `comparing.test.ts` and `signin.test.ts`.

**Cost.** One more aggregate for a band.
