# shellcheck shell=bash
# A backup shares no file that cannot be restored, nothing deletes what another may need, and no secret outlives its use.
mutant backup-shares-tiered backup/archive/listing.go 'o.Archived = false, err != nil' 'o.Archived = false, false' ./internal/backup/archive -run MayBeArchived
mutant backup-trusts-tiered backup/archive/listing.go ' && !listed.MayBeArchived' '' ./internal/backup/archive -run MayBeArchived
mutant backup-never-scrubs backup/archive/inventory.go ' || fallsDue(key, v.taken, taken)' '' ./internal/sim/promises -run MendRotWithin
mutant stray-still-enters backup/archive/plan.go 'p.sweeps = true' 'p.sweeps = false' ./internal/backup/archive -run StrayThatIsDropped
mutant store-in-the-clear storage/store/endpoint.go '&& !allowed' '&& !allowed && false' ./internal/storage/store -run NeedsTLS
mutant put-unconditional storage/store/bucket.go '!denied && !cutOff {' 'true || cutOff {' ./internal/storage/store -run NeedsACondition
mutant old-copy-deletes storage/offload/sweep.go 'len(w.lost) > 0 && len(unnamed) > 0' 'false' ./internal/sim/promises -run OutsleptItsObjects
mutant revocation-unrecorded api/accounts/grants.go 'p.Changes = append(p.Changes, registry.Revocation(old.Value))' '' ./internal/api/accounts -run JustTheGrants
mutant revocation-unfollowed backup/standby_settle.go 'tokens || slices.ContainsFunc(tables[registry.Grants], registry.Item.IsRevocation)' 'tokens' ./internal/e2e -run RevokedAtTheSecondSite
mutant stray-unread backup/archive/plan.go 'if f.what == "" {' 'if f.what == "" || !p.catalogue.Has(e.ID) {' ./internal/backup/archive -run 'StrayWithADamagedImage'
