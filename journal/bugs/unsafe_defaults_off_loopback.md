# Off loopback, a sender could be an admin, and tokens travelled in the clear

State: fixed

**Found by** a review of release 0.6.1, by a model.

**How it showed.** With no admin token, the write token on every turbine could delete all data. Without a certificate, a node served plain HTTP. Only the docs warned of either.

**Cause.** Both were defaults.

**Fix.** Off loopback a node needs an admin token that is no write token, also in each later version of its token file. It needs TLS unless `SHARDLINE_PLAIN_HTTP=true`.

**Tests.** `TestUnsafeSettingsAreRefused` and `TestATokenFileOffLoopbackNeedsAnAdminToken`; mutants `exposed-admin`, `exposed-file` and `exposed-plain`.
