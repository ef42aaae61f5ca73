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
	cluster      string   // its name
	own          []string // the names whose latest backups it has made
	restoredFrom string   // the ID of a backup, if any
	empty        bool
	replacing    bool // it is to become a copy of the backup, so its own backups have no better claim than others
}

// choose returns the backup that is meant when none is named, of a list from oldest to newest. That is the asker's own
// newest. Failing that, it is the newest of a store that has only one cluster's, if the asker is empty or was restored
// from one of them. A backup of an unknown cluster may be any cluster's.
func (k asker) choose(all []archive.Entry) (id string, ok bool) {
	for _, b := range slices.Backward(all) {
		switch {
		case b.Unknown:
			return "", false
		case slices.Contains(k.own, b.Name()) && !k.replacing:
			return b.ID, true
		}
	}
	newest := all[len(all)-1]
	several := slices.ContainsFunc(all, func(b archive.Entry) bool { return b.Name() != newest.Name() })
	heir := slices.ContainsFunc(all, func(b archive.Entry) bool { return b.ID == k.restoredFrom })
	return newest.ID, !several && (k.replacing || k.empty || heir)
}

// newAsker counts an earlier line as the cluster's own for as long as it has that line's token.
func (a *action) newAsker(ctx context.Context, c *archive.Catalogue) asker {
	fresh, cancel := a.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = a.Control.ReadCut(fresh) // brings the latest topology; an older one can only raise a doubt
	t := a.Control.Topology()
	k := asker{cluster: a.placeIn(c).Name(), restoredFrom: t.Restore.Backup, replacing: a.req.Action == backups.Restore && len(a.req.Selectors) == 0}
	for _, e := range c.Backups {
		name := e.Name()
		related := uint64(e.ClusterID) == t.ClusterID && (c.Head.Claimed(name) || e.Line == t.BackupLine)
		if related && !slices.Contains(k.own, name) && c.Head.Admits(name, t) && made(ctx, t, c, name) {
			k.own = append(k.own, name)
		}
	}
	return k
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
func (a *action) chooseBackup(ctx context.Context, c *archive.Catalogue) (string, error) {
	if id := a.req.Backup; id != "" {
		err := c.Consider(ctx, id)
		if err == nil && !c.Has(id) && !slices.Contains(c.Strays(), id) {
			err = archive.NoSuchBackup(id)
		}
		return id, err
	}
	if len(c.Backups) == 0 {
		return "", cluster.Errorf(cluster.BadRequest, "%s has no whole backup", a.req.Store)
	}
	k := a.newAsker(ctx, c)
	id, ok := k.choose(c.Backups)
	if !ok && !k.replacing { // only now, since a cluster that has lost data may be unable to say
		has, err := a.HasPoints(ctx)
		k.empty = err == nil && !has
		id, ok = k.choose(c.Backups)
	}
	if ok && c.Head.Damage == "" {
		if strays := c.Strays(); len(strays) > 0 && slices.Max(strays) > id {
			a.note("The store also has the later backup %s, which is in no catalogue. It may be unfinished or dropped, but --backup can name it.", slices.Max(strays))
		}
		return id, nil
	}
	all, err := c.Summaries(ctx, c.Backups)
	if err != nil {
		return "", err
	}
	return "", cluster.Errorf(cluster.BadRequest, "it is not certain which backup is meant, so name one with --backup. This is cluster %s, and %s has:%s",
		k.cluster, a.req.Store, choices(all))
}

// openBackup reads the backup that the request is about.
func (a *action) openBackup(ctx context.Context) (*archive.Backup, error) {
	c, err := archive.Open(ctx, a.store)
	if err != nil {
		return nil, err
	}
	id, err := a.chooseBackup(ctx, c)
	if err != nil {
		return nil, err
	}
	b, err := c.Backup(ctx, id)
	switch {
	case archive.IsDamage(err):
		return nil, cluster.Errorf(cluster.BadRequest, "%v", err)
	case err == nil && b.Version > cluster.NewestVersion:
		return nil, cluster.Errorf(cluster.BadRequest, "backup %s is from a later release of Shardline", id)
	}
	return b, err
}

// withBackup calls use with the backup that the request is about, once all nodes see it. If that goes wrong and the
// backup has been dropped meanwhile, the failure says so.
func (a *action) withBackup(ctx context.Context, use func(*archive.Backup) error) error {
	a.begin("starting")
	b, err := a.openBackup(ctx)
	if err != nil {
		return notHere(err)
	}
	defer a.announce(reader{Backup: b.ID})()
	a.ticket.KnownKey, a.ticket.ClusterID = archive.BackupKey(b.ID), b.ClusterID
	a.update(func(p *backups.Progress, r *backups.Result) {
		p.Backup, r.Backups = b.ID, append(r.Backups, b.Summary())
	})
	a.note("Backup %s was taken of cluster %s at %s.", b.ID, b.Summary().Cluster, b.Taken.Format(time.RFC3339))
	if err = a.checkNodes(ctx); err == nil {
		err = use(b)
	}
	if (isFinal(err) || err == nil && a.result.ProblemCount > 0) && a.wasDropped(ctx, b.ID) {
		return fmt.Errorf("backup %s: %w", b.ID, errDropped)
	}
	return err
}

var errDropped = cluster.Errorf(cluster.BadRequest, "a prune dropped it before all of it was read. Use another, after `restore --abandon` if a whole restore had begun")

func (a *action) wasDropped(ctx context.Context, id string) bool {
	ctx, cancel := a.Runtime.WithTimeout(context.WithoutCancel(ctx), briefly)
	defer cancel()
	c, err := archive.Open(ctx, a.store)
	return err == nil && c.Consider(ctx, id) == nil && !c.Has(id)
}
