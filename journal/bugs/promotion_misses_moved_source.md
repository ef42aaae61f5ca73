# A promotion said nothing of a moved source's later backups

State: fixed

**Found by** a tester, a model.

**How it showed.** The source moved as a whole, so its backups got another name. `standby promote` exited 0, and lacked all points since the move.

**Cause.** The standby looked for such backups only while it was following.

**Fix.** A promotion names them as left behind, and exits 1.

**Tests.** `TestAPromotionNamesTheBackupsOfASourcesSuccessor` fails without the fix.

**Cost.** It also exits 1 if an unrelated cluster has begun to use the store since the last backup.
