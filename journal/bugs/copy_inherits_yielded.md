# A copy of a cluster never warned the offload store's owner

State: fixed

Found by a model, from a tester's lead.

**How it showed.** A cluster moved, and said in its store that it was not the owner. Its directory was copied, and it then took the store over. The copy ran and said nothing, so the owner was free to delete objects that it needed.

**Cause.** A cluster says that once, and the note that it had done so went with its directories.

**Fix.** The note names the site for which it holds.

**Tests.** `TestACopyOfAClusterThatHadYieldedWarnsTheOwner`.

**Cost.** A cluster that had yielded under 0.6.0 does so once more after its upgrade.
