package backup

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// restoreMetadata gives an unpublished topology all that a backup's cluster was told. It keeps the fields that only it knows.
func restoreMetadata(t *cluster.Topology, b *archive.Backup) error {
	told := b.Told()
	if told == nil {
		return nil
	}
	return addFields(t, told.AllFields(), told.LabelsOfDevices())
}

func addFields(t *cluster.Topology, added []cluster.Field, deviceLabels []string) error {
	if err := needs(t, cluster.Version7, "holds, units or labels that name devices"); err != nil {
		return err
	}
	fields := cluster.WithFields(t.Metadata.AllFields(), added)
	if err := cluster.CheckMetadataSize(fields, deviceLabels); err != nil {
		return cluster.Errorf(cluster.BadRequest, "with the backup's, %v: make room with `shardline field unset`", err)
	}
	t.SetMetadata(fields, deviceLabels)
	return nil
}

// adoptFields is for a restore of some series from another cluster. It gives them the holds and units that they had there,
// unless this cluster was told of those fields itself. A cluster's own backup has nothing to add: it was told the same, and
// whatever differs now is a later word.
func (a *action) adoptFields(ctx context.Context, b *archive.Backup, req *stepRequest) error {
	t := a.Control.Topology()
	if b.ClusterID == t.ClusterID {
		return nil
	}
	fields, err := a.restoredFields(ctx, b, req, unknownFields(t, b.Told().AllFields()))
	if err != nil || len(fields) == 0 {
		return err
	}
	err = a.persistBriefly(ctx, func(ctx context.Context) error {
		return a.Control.Edit(ctx, func(t *cluster.Topology) error {
			if err := a.checkStandby(t); err != nil {
				return err
			}
			return addFields(t, unknownFields(t, fields), t.Metadata.LabelsOfDevices())
		})
	})
	if err != nil {
		return err
	}
	a.note("The restored fields that had no hold or unit here have got the backup's: see `shardline field list`.")
	return a.persistBriefly(ctx, a.Leaders.AwaitRetention) // a hold of forever may spare some of the points
}

func unknownFields(t *cluster.Topology, fields []cluster.Field) []cluster.Field {
	return slices.DeleteFunc(slices.Clone(fields), func(f cluster.Field) bool {
		return t.Metadata.Field(f.Name) != cluster.Field{Name: f.Name}
	})
}

// restoredFields returns those of some fields of which a restore brings a series.
func (a *action) restoredFields(ctx context.Context, b *archive.Backup, req *stepRequest, fields []cluster.Field) ([]cluster.Field, error) {
	if len(fields) == 0 {
		return nil, nil
	}
	brought := map[string]*atomic.Bool{}
	for _, f := range fields {
		brought[f.Name] = new(atomic.Bool)
	}
	err := a.eachPlan(ctx, b, req, func(p *plan) error {
		for _, s := range p.image.Series {
			if found := brought[series.Field(s.Name.Name)]; found != nil && p.wants(s.Name) {
				found.Store(true)
			}
		}
		return nil
	})
	return slices.DeleteFunc(fields, func(f cluster.Field) bool { return !brought[f.Name].Load() }), err
}
