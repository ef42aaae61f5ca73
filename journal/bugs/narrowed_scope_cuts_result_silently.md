# A result lacked rows if its reader's user group changed meanwhile

State: fixed

Covers: revoked_group_streams_on

**Found by** a tester of clients, before release 0.8.0.

**How it showed.** A user of single sign-on was in two user groups, and one was revoked or narrowed during a `SELECT` and a paged `aggregate`. Both succeeded with only some of that group's rows.
An open export had the opposite fault: it went on to its end after the user's only group was revoked.

**Cause.** Each page is a request, which was narrowed by the scope of that moment. A named token's scope never changes, but a member's does. The check of open streams skipped members, so that they could outlast their token's expiry.

**Fix.** A result has one scope, or ends with an error. A member's snapshot token has digests of their name and scope, and the same name with another scope gets `snapshot_expired`. Others may still use that token.
A digest in a header was the other option, but every client would have had to compare it. All of them already pass the token on.

An export or a bulk write now looks at what is left of the user groups with which it began, and ends unless that covers its scope.

**Limits.** Older nodes cannot read such a token, so it waits for cluster version 8. Until then pages can still differ in scope, and an export ends only if no scope for reading is left, since a client would resume it with the narrower one.
Rows that an SQL cursor has already read are [still given out](cursor_keeps_rows_of_a_lost_scope.md).

**Tests.** `TestAMembersSnapshotIsRefusedOnceTheirScopeChanges` and `TestAMembersOpenStreamsEndWithTheirScope`, with the mutants `member-snapshot` and `member-streams`.

**Cost.** About 26 more characters in a member's token. A wider scope fails results under way too.
