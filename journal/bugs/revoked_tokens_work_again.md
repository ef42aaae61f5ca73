# Revoked tokens worked again after going back to the first site

State: fixed

**Found by** a model that reviewed the defaults.

**How it showed.** A second site followed with `--tokens`, was promoted, and revoked a token. The first site then followed it without that flag and was promoted, and still took the token.

**Cause.** Without the flag, a standby looked at none of its source's grants.

**Fix.** A revocation leaves a record under the digest of the grant, and every restore and standby takes those over. A cluster keeps no grant that has one.

| Option that lost | Why |
|---|---|
| Always follow all tokens | A standby with its own would lose them at the upgrade |
| Go by the traces of removed names | Revoking and creating a name again, as after a leak, leaves no trace. Another token of the same name would end too. Only 4,096 traces are kept |
| Go by the audit trail | It rolls, and can miss an event |

**Tests.** `TestATokenRevokedAtTheSecondSiteEndsAtTheFirst`, and against a model `TestAStandbyEndsJustTheGrantsThatWereRevoked`.

**Cost.** 141 bytes for each revocation, for good, unless the token had expired. A round takes 2.2 s more to settle once there is any. Revocations from before cluster version 7 have no record.
