package backup

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A cluster whose upgrade is held takes from a later backup whatever it can store as it was.

// checkVersion refuses a restore that would bring wide or new slices, stale markers or spared values too early. It changes nothing.
func (a *action) checkVersion(ctx context.Context, b *archive.Backup, req *stepRequest) error {
	t := a.Control.Topology()
	if t.Has(b.Version) {
		return nil
	}
	return a.eachPlan(ctx, b, req, func(p *plan) error {
		if slices.ContainsFunc(p.image.Series, func(s archive.Series) bool { return series.IsStale(s.Name.Name) && p.wants(s.Name) }) {
			return needs(t, cluster.Version7, "stale markers")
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
