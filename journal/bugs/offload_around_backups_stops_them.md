# An offload store around the backups stopped them

State: fixed
Covers: offload_around_backups_stops_them

**Found by** a tester, a model.

**How it showed.** With backups in `STORE/hourly`, offloading to `STORE` was accepted. Every later backup there was refused.

**Cause.** Offloading looked for backups only around its place, and a backup was refused anywhere inside it.

**Fix.** Offloading also lists its place, for up to 3 s, and is refused if that shows backups. Since a listing may miss them, backups that have begun in a place always go on.

**Tests.** `TestOffloadingRefusesAPlaceThatWouldNotKeepThePoints` fails under the mutant `offload-around-backups`, and `TestBackupsAroundTheOffloadStoreGoOnButNoneBegin` under `backups-go-on`.

**Cost.** One listing for each new store.
