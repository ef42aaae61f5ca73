# Zones whose rules had changed were an hour off

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** In Vancouver, Edmonton and Casablanca, `import --timezone` stored present-day points an hour off, and days began an hour off.

**Cause.** The nodes had Go's copy of the IANA database, release 2025c. Import had the rules of its own machine.

**Fix.** Both use release 2026f, which `scripts/zones.sh` packs from Debian's build. That of conda-forge lost: it was 2026c, which lacks Winnipeg's change, and it gives some ninety names another city's history before 1970.

**Tests.** `TestZonesHaveTheirLatestRulesAndTheirHistory` and `TestImportHasTheZonesOfTheNodes`, seen to fail.

**Cost.** Rules that change later still need a release. Debian keeps names such as `WET` and `EET` as zones of their own, so they differ from Lisbon until 1996, and from Athens until 1980.
