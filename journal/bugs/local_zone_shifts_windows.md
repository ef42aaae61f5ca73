# `--timezone Local` cut summer's days at winter's offset

State: fixed

**Found by** a tester of the clients, a model.

**How it showed.** With `TZ` set to the path of Vienna's file, `aggregate --every 1d --timezone Local` ran in January. July's days began at 01:00, and it exited 0.

**Cause.** The command took any zone whose name it could not load for a fixed offset, and sent today's. Go names such a zone by its path.

**Fix.** Only a name that spells an offset is sent as one. The node refuses any other that it does not know. `states` and `--flat` share that code, and `import` sends no zone.

**Tests.** `TestOnlyAnOffsetIsSentAsOne`.

**Cost.** None.
