# A delete whose `dry_run` was null erased its points

State: fixed

**Found by** a tester of the core, a model.

**How it showed.** A delete over HTTP with `"dry_run": null` got 200, and its points were gone. A null bound was already refused.

**Cause.** The decoder takes null for an absent field.

**Fix.** A delete and a prune refuse it, since it may be an unset variable. A replacement already refused a blank one.

**Tests.** `TestNoAdministrativeChangeIgnoresASetting`.

**Cost.** A program that writes null for an unset field must leave it out.
