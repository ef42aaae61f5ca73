# A prune checks first, distrusts listings, and needs no room

Status: [backup-catalogues](backup-catalogues.md) replaces the parts on listings and on a full store. The rest is current.

**Problem.** Three faults had one root: a prune acted on what it had not checked.

- It dropped catalogues before it read the survivors' images. With the newest image damaged, `--keep 1` removed the only good backup.
- Garbage was "listed under `data/`, and in no listed catalogue". The S3 library decodes any well-formed 200 as a listing, so one `<Error>` with that status meant "no backups", and every file went.
- It had to store a lease and a list of keys before it deleted. On a full disk it dropped the catalogues, and then freed nothing.

## Checking first

The preview and the prune now run one survey, which writes nothing: it reads the survivors' catalogues and images, and compares each file with a listing.
Reading the files too would make each prune a `verify` of the whole store, so contents are left to that command.

"Refuse if any survivor is flawed" was the first rule, and it has a deadlock: two backups that share a lost file each keep the other from being dropped. So a backup that is named
and is flawed itself may always go. A missing file also stops only the prunes that would cost its own cluster a backup.

## Listings

| Defence | Catches | Misses |
|---|---|---|
| The transport checks that an answer is S3's answer to that request | Error pages, bare 404s, cut XML | A real listing that is wrong |
| A key is absent only if two listings lack it | Any one wrong listing | A cache or a filter that is wrong twice |
| The listings must show a key that was just stored, and that sorts last | Listings that stay empty, stale or cut short | A store that keeps hiding single keys |

All three are kept, and each has a mutant. A test makes every listing of a prune wrong in turn, in eleven ways. One listing of the whole root, with the lease as its witness, would have been
neater, but a root may have `lost+found`, or millions of other objects.

## A full store

| Option | Verdict |
|---|---|
| A ballast file that the prune deletes | Stores that are full already have none, and another writer can take the freed room |
| Drop the catalogues, and use their blocks | There may be none to drop, as after a failed first backup |
| Delete a few files without a lease | It opens the race with a frozen prune that [the lists](backup.md#pruning) closed |
| One empty mark for "all that no backup lists" | A killed prune would leave it for good, and no backup could go on from its earlier uploads again |
| Leases and marks are empty objects, and a condemned key fits in the name of one | Chosen. It needs an inode and no block. The largest file goes that way until an ordinary list fits |

On a 6 MiB tmpfs with 0 KiB free, the prune now frees 2,008 KiB. A store that refuses even an empty object refuses the prune's lease, before anything has changed.

## Checksums in S3

Object Lock refuses an upload without a checksum. A trailing CRC needs one pass, but a server that does not know that framing may refuse it or store it as data. The library's own MD5 holds the
whole file in memory. So a node reads each file twice, and sends `Content-MD5`, which every server knows. That header is signed, so the body's own signature over plain HTTP has gone.

On a bucket with versions, a prune could delete the versions too. It does not, since an operator turns versioning on to survive exactly such deletes. It reports the bytes as hidden.
