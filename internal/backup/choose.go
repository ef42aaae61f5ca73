package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// asker is the cluster on which a backup is to be verified or restored.
type asker struct {
	cluster      string
	own          []string // its OwnBackups
	restoredFrom string   // the ID of a backup, if any
	empty        bool
	replacing    bool // it is to become a copy of the backup, so its own backups have no better claim than others
}

// choose returns the backup that is meant when none is named, of a list from oldest to newest. That is the asker's own
// newest. Failing that, it is the newest of a store that has only one cluster's, if the asker is empty or was restored
// from one of them. A catalogue that cannot be read may be any cluster's, and one that a copy of the asker seems to
// have made may be its own, if it has forgotten that.
func (k asker) choose(all []backups.Summary) (id string, ok bool) {
	doubt := false
	for _, b := range slices.Backward(all) {
		switch {
		case b.Damage != "":
			return "", false
		case k.madeByCopy(b):
			doubt = true
		case k.made(b) && !k.replacing:
			return b.ID, !doubt
		}
	}
	newest := all[len(all)-1]
	several := slices.ContainsFunc(all, func(b backups.Summary) bool { return b.Cluster != newest.Cluster })
	heir := slices.ContainsFunc(all, func(b backups.Summary) bool { return b.ID == k.restoredFrom })
	return newest.ID, !several && (k.replacing || k.empty || heir)
}

func (k asker) madeByCopy(b backups.Summary) bool { return ofACopy(b, k.cluster, k.own) }

func (k asker) made(b backups.Summary) bool {
	return slices.Contains(k.own, b.ID) || b.Cluster == k.cluster
}

// choices lists each cluster's newest backup, and those that cannot be read.
func choices(all []backups.Summary) string {
	var text strings.Builder
	seen := map[string]bool{}
	for _, b := range slices.Backward(all) {
		if b.Damage != "" {
			fmt.Fprintf(&text, "\n  %s  %s", b.ID, b.Damage)
		} else if !seen[b.Cluster] {
			fmt.Fprintf(&text, "\n  %s  the newest of cluster %s, with %d series", b.ID, b.Cluster, b.Series)
		}
		seen[b.Cluster] = true
	}
	return text.String()
}

// chooseBackup returns the ID of the backup that the request names or means.
func (a *action) chooseBackup(ctx context.Context) (string, error) {
	if id := a.req.Backup; id != "" {
		has, err := archive.Has(ctx, a.store, id)
		if err == nil && !has {
			err = archive.NoSuchBackup(id)
		}
		return id, err
	}
	all, err := archive.Summaries(ctx, a.store)
	if err != nil {
		return "", err
	}
	if len(all) == 0 {
		return "", cluster.Errorf(cluster.BadRequest, "%s has no whole backup", a.req.Store)
	}
	fresh, cancel := a.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = a.Control.ReadCut(fresh) // brings the latest topology; an older one can only raise a doubt
	t := a.Control.Topology()
	k := asker{
		cluster: archive.LineName(t.ClusterID, t.BackupLine), own: t.OwnBackups, restoredFrom: t.Restore.Backup,
		replacing: a.req.Action == backups.Restore && len(a.req.Selectors) == 0,
	}
	id, ok := k.choose(all)
	if !ok && !k.replacing { // only now, since a cluster that has lost data may be unable to say
		has, err := a.HasPoints(ctx)
		k.empty = err == nil && !has
		id, ok = k.choose(all)
	}
	if !ok {
		return "", cluster.Errorf(cluster.BadRequest, "it is not certain which backup is meant, so name one with --backup. This is cluster %s, and %s has:%s",
			k.cluster, a.req.Store, choices(all))
	}
	return id, nil
}

// openBackup reads the catalogue that the request is about, and keeps prunes away from it.
func (a *action) openBackup(ctx context.Context) (_ *archive.Catalogue, release func(), _ error) {
	a.begin("starting")
	limited, cancel := a.Runtime.WithTimeout(ctx, patience+briefly)
	defer cancel()
	id, err := a.chooseBackup(limited)
	if err != nil {
		return nil, nil, notHere(err)
	}
	release = a.lease(ctx, id)
	c, err := a.readBackup(ctx, id)
	if err != nil {
		release()
		return nil, nil, err
	}
	return c, release, nil
}

// lease keeps prunes away from a backup until it is released or ctx ends.
func (a *action) lease(ctx context.Context, id string) (release func()) {
	limited, cancel := a.Runtime.WithTimeout(ctx, patience+briefly)
	defer cancel()
	lease, err := archive.TakeLease(limited, a.store, a.Runtime, archive.Use, id)
	if err != nil { // the store may be read-only
		a.note("No lease could be stored, so only this cluster's prunes spare the backup meanwhile: %v", err)
		return a.leaseFromNodes(ctx, id)
	}
	a.Runtime.Go(func() { _ = lease.Keep(ctx) })
	return lease.Release
}

// readBackup reads a catalogue, and checks that all nodes see it.
func (a *action) readBackup(ctx context.Context, id string) (*archive.Catalogue, error) {
	limited, cancel := a.Runtime.WithTimeout(ctx, patience+briefly)
	defer cancel()
	c, err := archive.ReadCatalogue(limited, a.store, id)
	if archive.IsDamage(err) {
		err = cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	if err == nil && c.Version > cluster.NewestVersion {
		err = cluster.Errorf(cluster.BadRequest, "backup %s is from a later release of Shardline", id)
	}
	if err != nil {
		return nil, notHere(err)
	}
	a.ticket.Witness, a.ticket.ClusterID = archive.CatalogueKey(id), c.ClusterID
	a.update(func(p *backups.Progress, r *backups.Result) { p.Backup, r.Backups = id, append(r.Backups, c.Summary()) })
	a.note("Backup %s was taken of cluster %s at %s.", id, c.Summary().Cluster, c.Taken.Format(time.RFC3339))
	return c, a.checkNodes(ctx)
}
