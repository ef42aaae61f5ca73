# A rule from single sign-on kept a scope that its owner had lost

State: fixed

**Found by** a tester of release 0.7.0, a model, from the code.

**How it showed.** A user group's scope was narrowed or revoked. Its members' rules went on reading and writing as before.

**Cause.** A rule stored its owner's scope, and only a named token had a record of its revocation.

**Fix.** A rule also stores its owner's user groups, and stops while their present scopes do not cover what it reads, writes or notifies. Stopping at any change of a group lost, as a wider scope would stop its rules too.
A rule of 0.7.0 names no groups, and goes by all together. A provider tells the cluster nothing when someone leaves a group, so an admin must delete such rules.

**Test.** `TestARuleFromSingleSignOnStopsWithoutItsScope`.
