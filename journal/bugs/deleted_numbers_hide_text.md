# A field's deleted numbers hid its text

State: fixed

**Found by** a tester, a model.

**How it showed.** After the numbers of `mode` were deleted, states, last values and exports of it got a 200 with no series, until the slices were rewritten.

**Cause.** A replica left the text out if the numbers might have a point: in a shelved slice whose bounds allowed one, or between the holes of a run.

**Fix.** Where the state does not know of a point, the read finds out as a look-up does, from the manifests and then from the slices.

**Tests.** `TestAFieldMeansItsTextOnceItsLastNumberIsGone`, which failed before.

**Cost.** Such a field takes those reads, and is `unavailable` while they fail. A replica of 0.6.0 answers as before until it is upgraded.
