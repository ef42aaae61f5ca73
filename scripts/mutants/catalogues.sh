# shellcheck shell=bash
# What keeps listings, copies and prunes from spoiling a backup.
ledger=./internal/storage/store/ledger archive=./internal/backup/archive
mutant ledger-owner storage/store/ledger/owner.go '!head.Admits(o.Name, t) ||' '' $ledger
mutant ledger-lost storage/store/ledger/owner.go '|| head.Lacks(o.Name, t)' '' ./internal/e2e -run EmptiedOrLostCatalogue
mutant prune-stays-full backup/archive/catalogue.go 'blank || e.Former' 'blank && false || e.Former' $archive
mutant ledger-pending storage/store/ledger/owner.go 'token.Entry >= fresh.Entry &&' 'false &&' $ledger
mutant ledger-in-force storage/store/ledger/owner.go 'case inForce(token):' 'case false:' $ledger
mutant ledger-condition storage/store/ledger/owner.go 'for range 2 {' 'for { if true { return nil }' $ledger
mutant ledger-own-entry storage/store/ledger/owner.go '(len(data) == 0 || !bytes.Equal(stored, data))' '!bytes.Equal(stored, stored)' $ledger
mutant backup-generation backup/archive/catalogue.go 'c.Generation(clusterID) == upload.generation() &&' '' $archive
mutant backup-base backup/archive/catalogue.go '(base == "" || c.Has(base))' 'true' $archive
mutant backup-blank backup/archive/catalogue.go 'ledger.Hex(clusterID)], c.Head.Blank)' 'ledger.Hex(clusterID)], 0)' $archive
mutant backup-dead backup/archive/inventory.go 'of.generation() == upload.generation()' 'of.generation() <= upload.generation()' $archive
mutant backup-unlisted backup/archive/listing.go 'return b.Copy(ctx, in, io.Discard)' 'return &Damage{b.Key, isMissing}' $archive
mutant backup-dropped backup/archive/prune.go 'next.Dropped = append(next.Dropped, b.ID)' '' $archive
mutant prune-second-blank backup/archive/prune.go '_, err = p.Owner.AppendBlank(ctx, head)' '_ = head' $archive
mutant prune-may-delete backup/archive/prune.go 'backupDir+"/absent"); err != nil' 'backupDir+"/absent"); err != nil && false' $archive
mutant prune-flawed backup/archive/plan.go '(f.unread || succeeds)' '(f.unread && succeeds)' $archive
mutant prune-hidden backup/archive/plan.go '(upload.generation() > c.Head.Number || upload' '(false || upload' $archive
mutant prune-before-rise backup/archive/archive.go 'u |= beforeRise' '' $archive
mutant prune-closes backup/archive/catalogue.go '|| id <= c.Closed[ledger.Hex(b.ClusterID)]' '' $archive
mutant prune-full-held backup/archive/prune.go 'blank && plan.held > 0' 'blank && false' $archive
mutant prune-adding backup/archive/plan.go 'return !p.sweeps &&' 'return false &&' $archive
mutant prune-clock backup/archive/plan.go 'p.outdated(line, i, stored)' 'stored != nil' ./internal/sim/promises -run OneFastClockOutdates
mutant prune-asks-nodes backup/manage.go 'policy.InUse, policy.Adding =' '_, _ =' ./internal/sim/promises -run APruneSpares
mutant restore-overtaken backup/choose.go 'return err == nil && c.Consider' 'return false && err == nil && c.Consider' ./internal/sim/promises -run APruneOvertakes
mutant recheck-all backup/archive/inventory.go 'slices.Concat(shared, v.others[stem])' 'shared[:1]' ./internal/sim/promises -run EveryUpload
mutant backup-line backup/archive/place.go 'site > firstSite {' 'false {' ./internal/e2e -run KeepsItsBackupsApart
mutant backup-of-a-copy backup/choose.go ' && c.Head.Admits(name, t)' '' ./internal/e2e -run IdenticalCopyLoses
mutant backup-names backup/archive/place.go 'named && c.Head' 'false && named && c.Head' ./internal/e2e -run BehindItsNamesKeepsItsBackups
mutant backup-stored-twice backup/archive/archive.go 'b.Copy(ctx, to, io.Discard) == nil' 'false' $archive
mutant backup-remembered backup/owner.go '!b.Remembered ||' 'b != nil ||' ./internal/backup -run FromBeforeTheUpgrade
mutant backup-emptied backup/archive/listing.go 'has && listed.Size == b.Size' 'has && listed.Size == b.Size || listed.Size == 0' $archive
mutant prune-successor backup/archive/plan.go 'users[file.Key] < len(outdated)' 'false' $archive
mutant prune-past-refusal backup/archive/prune.go 'case !cluster.Is(err, cluster.BadRequest):' 'case err != nil:' $archive
mutant backup-order backup/archive/order.go 'b.Snapshot >= other.Snapshot' 'true' ./internal/sim/promises -run OverlappingBackups
mutant backup-order-tokens backup/archive/order.go 'b.Groups[registry.Group].RegistryIndex >=' '1<<63 >=' $archive
mutant backup-shares-image backup/archive/inventory.go 'path.Ext(key) == ".image"' 'path.Ext(key) == ""' $archive
mutant prune-named backup/archive/plan.go 'len(going) > 0 && !dropsFlawed' 'len(going) > 0 && policy.Backup == ""' ./internal/backup/archive -run NoPruneByName
mutant backup-shares-changed backup/archive/inventory.go 'o.Modified.UnixNano() >= v.checked' 'o.Modified.IsZero()' ./internal/e2e -run MendsTheChangedFiles
mutant backup-shares-leftover backup/archive/inventory.go 'return !v.ofBase[key] || clockWentBack ||' 'return clockWentBack || v.ofBase[key] &&' ./internal/sim/promises -run MendsTheChangedLeftovers
mutant backup-reads-once backup/describe.go '= named, d.req.Began' '= named, 0' ./internal/sim/promises -run ReadEachUploadBackOnce
mutant remains-alive backup/archive/remains.go '!c.hasEnded(clusterID, upload) ||' '' ./internal/backup/archive -run StrandsNoFile
mutant remains-left backup/archive/plan.go 'p.resume(ctx, policy.Backup)' 'false, NoSuchBackup(policy.Backup)' ./internal/backup/archive -run StrandsNoFile
mutant remains-strays backup/archive/remains.go ' || strays.needed[o.Key]' '' ./internal/backup/archive -run WhoseCatalogueWasEmptied
mutant offload-around-backups storage/offload/change.go 's.FindBackups(ctx, in); dir != ""' 's.FindBackups(ctx, in); false' ./internal/e2e -run OffloadingRefusesAPlace
mutant backups-go-on storage/offload/change.go ' && !s.HasBackups(ctx, in)' '' ./internal/sim/promises -run BackupsAroundTheOffloadStore
mutant prune-others-strays backup/archive/plan.go 'b.ClusterID == clusterID && !goes(b)' 'false' ./internal/backup/archive -run SparesItsNewerStray
mutant prune-originals-stray backup/archive/plan.go 'b.Line == p.Line' 'true' ./internal/backup/archive -run SparesTheOriginalsStray
