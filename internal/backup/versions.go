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

// checkVersion refuses a restore that would bring anything else. It changes nothing.
func (a *action) checkVersion(ctx context.Context, b *archive.Backup, req *stepRequest) error {
	t := a.Control.Topology()
	if t.Has(b.Version) {
		return nil
	}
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
		return p.checkVersion(t)
	}))
}

func (p *plan) checkVersion(t *cluster.Topology) error {
	at := slices.IndexFunc(p.image.Series, func(s archive.Series) bool {
		return (series.IsText(s.Name.Name) || series.Type(s.Type) != series.Float) && p.wants(s.Name)
	})
	switch {
	case at < 0:
		return nil
	case series.IsText(p.image.Series[at].Name.Name):
		return needs(t, cluster.Version5, "text")
	}
	return needs(t, cluster.Version5, "integers")
}

func needs(t *cluster.Topology, v cluster.Version, what string) error {
	if t.Has(v) {
		return nil
	}
	return cluster.Errorf(cluster.BadRequest, "the backup has %s, so it needs cluster version %d: finish the upgrade first", what, v)
}
