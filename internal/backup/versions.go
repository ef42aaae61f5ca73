package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// contents says what a backup has beside the groups' own state. Until the cluster version rises, the release before must be able to
// restore, verify and follow it.
type contents struct {
	version cluster.Version // the cluster's
	dueBy   int64           // the clock of Image.Due, or zero for none
	lost    bool            // the record of lost spans, and whether points wait for their statistics
}

func contentsAt(version cluster.Version, taken int64) contents {
	c := contents{version: version, lost: version >= cluster.Version8}
	if version >= cluster.Version7 {
		c.dueBy = taken
	}
	return c
}

// mark completes an image's entry, and fails if that needs a version which the cluster has not reached.
func (c contents) mark(entry *archive.Group, image *archive.Image) error {
	if entry.RecordsLost = c.lost; c.lost && (entry.HoldsExpiry || image.HasRules()) { // an older release would run those rules without knowing what is lost
		entry.Version = cluster.Version8
	}
	if entry.Version > c.version {
		return fmt.Errorf("the image needs cluster version %d, and this node knows only of version %d", entry.Version, c.version)
	}
	return nil
}

// checkVersion refuses a restore that would bring anything too early, and changes nothing. A cluster at version 6 takes from a backup
// of version 7 whatever it can store as it was.
func (a *action) checkVersion(ctx context.Context, b *archive.Backup, req *stepRequest) error {
	t := a.Control.Topology()
	if t.Has(b.Version) {
		return nil
	}
	if b.Version >= cluster.Version8 {
		return needs(t, b.Version, "rules, a record of lost points, or slices of a newer format")
	}
	return a.eachPlan(ctx, b, req, func(p *plan) error {
		if slices.ContainsFunc(p.image.Series, func(s archive.Series) bool { return series.IsStale(s.Name.Name) && p.wants(s.Name) }) {
			return needs(t, cluster.Version7, "stale markers")
		}
		if len(req.Selectors) == 0 && p.image.HasRules() {
			return needs(t, cluster.Version7, "rules")
		}
		if p.image.HasWideSlices() {
			return needs(t, cluster.Version7, "slices of several windows")
		}
		if len(p.spared) > 0 {
			return needs(t, cluster.Version7, "values that outlast their expired points")
		}
		if p.image.HasNewSlices() {
			return needs(t, cluster.Version7, "slices of a newer format")
		}
		return nil
	})
}

// eachPlan calls visit for the groups of a backup, several at a time.
func (a *action) eachPlan(ctx context.Context, b *archive.Backup, req *stepRequest, visit func(*plan) error) error {
	return notHere(sched.Each(a.Runtime, len(b.Groups), stepWidth, func(g int) error {
		image, err := archive.ReadImage(ctx, a.store, b.Image(cluster.GroupID(g)), b.Shape(cluster.GroupID(g)))
		if archive.IsDamage(err) { // its step names it
			return nil
		} else if err != nil {
			return err
		}
		p, err := newPlan(image, req)
		if err != nil {
			return err
		}
		return visit(p)
	}))
}

func needs(t *cluster.Topology, v cluster.Version, what string) error {
	if t.Has(v) {
		return nil
	}
	return cluster.Errorf(cluster.BadRequest, "the backup has %s, so it needs cluster version %d: finish the upgrade first", what, v)
}
