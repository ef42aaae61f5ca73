# What the code assumes of others
Status: current for S3, to which [backup-prune](backup-prune.md) adds. What it says of mapped files no longer applies, as slices are read into a [cache of our own](own-cache.md).

Backups and cold reads rest on behaviour that no test here can force: S3's, its library's and the kernel's. So we read the code against their
documents and source. InfluxQL's windows and fills are [held to `influxd` itself](influxql-subset.md).

## S3, with minio-go 7.4.1

| The code assumes | Source | Found |
|---|---|---|
| `PutObject` is done with its body when it returns | `net/http`'s `RoundTripper` | **Wrong.** See below |
| A body that was partly read is not sent again | minio-go's `executeMethod` and `newHook` | True: only a body with `Seek` is retried. Slice files have none, so the backup's own passes retry them |
| `InternalError` and `SlowDown` pass, and a failed `PUT` may have been stored | Amazon's "S3 error best practices" | True. Either outcome is harmless, as a slice's key names its bytes |
| One `PUT` carries a file of any size that we make | minio-go's `PutObject` | It enforces no limit by default, and notes Amazon's 5 GiB |
| A cancelled listing can end with no error | minio-go's `api-list.go` | True, and `List` returns the context's error |
| A listing shows every finished `PUT` | | Not true of every store: StorageGRID's default is eventual for overwrites. It is a stated limit. The tests use SeaweedFS, and no run has used Amazon's own service |

A damaged file cannot become a whole object, because the checksum is compared before the last bytes are handed over.

**The wrong one.** When a store answers before it has the whole body, as with `SlowDown`, the transport's goroutine may still be in the body's `Read`.
The upload had by then closed its file, and given the 1 MiB buffer to the next transfer, into which the kernel was still reading. An upload to S3 would have failed its checksum. One to a directory,
whose buffer is filled after the checksum, could have stored wrong bytes. `Put` now waits for that read, and fails any later one. A test with a server that answers early failed three times of three without that.

## Linux, by man-pages 6.03

| The code assumes | Source | Found |
|---|---|---|
| 4,096 bytes is enough alignment for `O_DIRECT` | `open(2)` | It varies, and is usually the disk's logical block. A disk with larger blocks would fail a backup with `EINVAL`; none was tried |
| A file system without direct I/O says so at `F_SETFL` | `setfl` in the kernel | True: `EINVAL`, and the file stays cached |
| Direct writes still need a sync | `open(2)` | True, and a directory store syncs the file and its directory |
| `MADV_POPULATE_READ` reports a page that cannot be read, and raises no signal | `madvise(2)` | True: `EFAULT` or `EHWPOISON`. Any other error falls back to `pread` |
| `mincore` tells what is cached | `can_do_mincore` in the kernel | Only for files that the process owns or may write. For others it reports all pages present, which would cost faults and no wrong byte |
| `POSIX_FADV_DONTNEED` may drop less than it is asked to | `posix_fadvise(2)` | True of dirty and partial pages. Nothing depends on it but speed |

There is no asynchronous I/O in the kernel's sense: [io_uring lost](cold-reads.md) to goroutines that wait in `madvise`.
