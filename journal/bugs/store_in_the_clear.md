# Points and S3 credentials crossed the network in the clear

State: fixed

**Found by** a model that reviewed the defaults.

**How it showed.** Any `http://` endpoint was taken. Its requests show the points, the key's ID and any session token, and can be replayed.

**Cause.** Nothing checked the scheme.

**Fix.** A store is not opened at an `http://` endpoint off loopback, unless the node has `SHARDLINE_PLAIN_HTTP=true`. Only `localhost` and loopback addresses count as loopback, since a name's address can change.

**Tests.** `TestOffLoopbackAStoreNeedsTLS`.

**Cost.** Clusters that use such an endpoint must set the variable before they upgrade.
