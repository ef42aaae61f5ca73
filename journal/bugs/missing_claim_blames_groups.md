# Groups that only UserInfo tells were never read

State: fixed

**Found by** a tester of release 0.6.1, a model.

**How it showed.** A member of a group with a scope was told that none of their groups had one.

**Cause.** In the code flow a provider may give the claims of a scope only at its UserInfo endpoint. The node read the ID token alone, and took no claim for an empty one.

**Fix.** If the ID token lacks the claim, the token of the sign-in also carries the access token, and each node asks UserInfo once for it. The subjects must match. A token that the cluster signs itself would have needed a shared key, and its rotation. If neither has the claim, the 403 says so.

**Tests.** `TestGroupsComeFromUserInfoIfTheTokenHasNone`; mutants `userinfo-unasked` and `userinfo-subject`.
