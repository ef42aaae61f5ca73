# shellcheck shell=bash
# A backup shares no file that cannot be restored, and nothing deletes what a damaged backup may need.
mutant backup-shares-tiered backup/archive/listing.go 'o.Archived = false, err != nil' 'o.Archived = false, false' ./internal/backup/archive -run MayBeArchived
mutant backup-trusts-tiered backup/archive/listing.go ' && !listed.MayBeArchived' '' ./internal/backup/archive -run MayBeArchived
mutant backup-never-scrubs backup/archive/inventory.go ' || fallsDue(key, v.taken, taken)' '' ./internal/sim/promises -run MendRotWithin
mutant stray-still-enters backup/archive/plan.go 'p.sweeps = true' 'p.sweeps = false' ./internal/backup/archive -run StrayThatIsDropped
mutant store-in-the-clear storage/store/endpoint.go '&& !allowed' '&& !allowed && false' ./internal/storage/store -run NeedsTLS
mutant put-unconditional storage/store/bucket.go 'b.Create(ctx, key, size, body) != nil' 'true' ./internal/storage/store -run NeedsACondition
