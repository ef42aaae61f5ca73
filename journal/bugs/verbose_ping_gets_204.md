# `/ping?verbose=true` answered 204

State: fixed

**Found by** a tester, from firmware that writes nothing until it gets InfluxDB 1's 200.

**Fix.** With `verbose`, the answer is a 200 with the version.

**Test.** `TestAVerbosePingHasABody`.
