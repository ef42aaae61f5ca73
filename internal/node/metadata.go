package node

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// ChangeFields stores holds and units, and returns the fields that it was asked to change.
func (n *Node) ChangeFields(ctx context.Context, req admin.FieldChanges) (*admin.Fields, error) {
	stake, err := n.readStake(ctx, req)
	if err != nil {
		return nil, err
	}
	var changed []cluster.Field
	err = n.Control.Decide(ctx, func(t *cluster.Topology) (err error) {
		changed, err = changedFields(t, req, stake)
		if err != nil {
			return err
		}
		return setMetadata(t, cluster.WithFields(t.Metadata.AllFields(), changed), t.Metadata.LabelsOfDevices())
	})
	if err != nil {
		return nil, err
	}
	// A value that is written after a success must be spared.
	if slices.ContainsFunc(changed, func(f cluster.Field) bool { return f.Hold == cluster.HoldForever }) && len(n.Control.Topology().Retention) > 0 {
		if err := n.Leaders.AwaitRetention(ctx); err != nil {
			return nil, cluster.Errorf(cluster.Unavailable,
				"the change is saved, but some values may still expire until their group answers: %v", err)
		}
	}
	return admin.FieldsOf(changed), nil
}

// stake is what the end of a hold of forever may destroy.
type stake struct {
	expires bool           // more values may be spared at any time
	values  map[string]int // that are spared, by field
}

func expiresPoints(t *cluster.Topology) bool {
	return slices.ContainsFunc(slices.Concat(t.Retention, t.Suspended), func(r cluster.RetentionRule) bool { return r.KeepNanos > 0 })
}

// readStake counts the values of the fields whose hold of forever a request ends unconfirmed.
func (n *Node) readStake(ctx context.Context, req admin.FieldChanges) (*stake, error) {
	if req.Yes {
		return new(stake), nil
	}
	if _, err := n.Control.ReadCut(ctx); err != nil {
		return nil, err
	}
	t := n.Control.Topology()
	s := &stake{expires: expiresPoints(t), values: map[string]int{}}
	pick := leaders.SparedRequest{First: math.MinInt64, Last: math.MaxInt64}
	for _, change := range req.Fields {
		old := t.Metadata.Field(change.Name)
		if field, err := changedField(old, change); err == nil && endsForever(old, field) {
			pick.Selectors = append(pick.Selectors, "{__name__="+series.Quote(field.Name)+"}")
		}
	}
	if len(pick.Selectors) == 0 {
		return s, nil
	}
	values, err := n.Leaders.ListSpared(ctx, pick)
	for _, v := range values {
		if !series.IsStale(v.Series.Name) {
			s.values[series.Field(v.Series.Name)]++
		}
	}
	return s, err
}

func endsForever(old, next cluster.Field) bool {
	return old.Hold == cluster.HoldForever && next.Hold != cluster.HoldForever
}

// changedFields returns the fields that a request names, as it would leave them.
func changedFields(t *cluster.Topology, req admin.FieldChanges, at *stake) ([]cluster.Field, error) {
	if len(req.Fields) == 0 {
		return nil, cluster.Errorf(cluster.BadRequest, "fields: name at least one")
	}
	var fields []cluster.Field
	named := map[string]bool{}
	for _, change := range req.Fields {
		old := t.Metadata.Field(change.Name)
		field, err := changedField(old, change)
		switch {
		case err != nil:
			return nil, err
		case named[field.Name]:
			return nil, cluster.Errorf(cluster.BadRequest, "fields: %.100q is named twice", field.Name)
		case endsForever(old, field) && !req.Yes && (at.values[field.Name] > 0 || at.expires || expiresPoints(t)):
			return nil, cluster.Errorf(cluster.BadRequest, "hold: %.100q holds forever, so retention spares the last value of each "+
				"of its series, and has spared %d. With any other hold, such a value is deleted for good once all points of its device have expired. "+
				`Nothing was changed: confirm with --yes, or with "yes": true in a request`, field.Name, at.values[field.Name])
		}
		fields, named[field.Name] = append(fields, field), true
	}
	return fields, nil
}

func changedField(field cluster.Field, change admin.FieldChange) (_ cluster.Field, err error) {
	if change.Hold == nil && change.Unit == nil {
		return field, cluster.Errorf(cluster.BadRequest, "fields: give %.100q a hold or a unit, or an empty one to unset it", field.Name)
	}
	if change.Hold != nil {
		field.Hold, err = chart.ParseHold(*change.Hold)
		if err != nil {
			return field, cluster.Errorf(cluster.BadRequest, "hold: %v", err)
		}
	}
	if change.Unit != nil {
		field.Unit = *change.Unit
	}
	return field, field.Check()
}

// DeviceLabels returns the committed labels that name devices.
func (n *Node) DeviceLabels(ctx context.Context) (admin.DeviceLabels, error) {
	_, err := n.Control.ReadCut(ctx)
	return admin.DeviceLabels{Labels: append([]string{}, n.Control.Topology().Metadata.LabelsOfDevices()...)}, err
}

// ChangeDeviceLabels adds and removes some. One that is there already, or is not there, is no error, so a repeat is safe.
func (n *Node) ChangeDeviceLabels(ctx context.Context, req admin.DeviceLabelsChange) (admin.DeviceLabels, error) {
	if err := checkLabelsChange(req); err != nil {
		return admin.DeviceLabels{}, err
	}
	var labels []string
	err := n.Control.Decide(ctx, func(t *cluster.Topology) error {
		labels = slices.Concat(t.Metadata.LabelsOfDevices(), req.Add)
		labels = slices.DeleteFunc(labels, func(label string) bool { return slices.Contains(req.Remove, label) })
		slices.Sort(labels)
		labels = slices.Compact(labels)
		return setMetadata(t, t.Metadata.AllFields(), labels)
	})
	if err != nil {
		return admin.DeviceLabels{}, err
	}
	return admin.DeviceLabels{Labels: append([]string{}, labels...)}, nil
}

func checkLabelsChange(req admin.DeviceLabelsChange) error {
	named := slices.Concat(req.Add, req.Remove)
	if len(named) == 0 || max(len(req.Add), len(req.Remove)) > cluster.MaxDeviceLabels {
		return cluster.Errorf(cluster.BadRequest, "add, remove: name at least one label, and at most %d in each", cluster.MaxDeviceLabels)
	}
	for _, label := range named {
		if err := cluster.CheckDeviceLabel(label); err != nil {
			return err
		}
		if slices.Contains(req.Add, label) && slices.Contains(req.Remove, label) {
			return cluster.Errorf(cluster.BadRequest, "label: %q is both added and removed", label)
		}
	}
	return nil
}

// setMetadata makes an operator's change to an unpublished topology, if the cluster can take it.
func setMetadata(t *cluster.Topology, fields []cluster.Field, deviceLabels []string) error {
	switch {
	case t.Standby != nil:
		return cluster.StandbyRefusal(cluster.BadRequest)
	case !t.Has(cluster.Version7):
		return cluster.Errorf(cluster.BadRequest, "holds, units and the labels that name devices need cluster version %d, "+
			"and this cluster is at %d: `shardline admin upgrade` shows what it waits for", cluster.Version7, t.InUse())
	}
	if err := cluster.CheckMetadataSize(fields, deviceLabels); err != nil {
		return err
	}
	t.SetMetadata(fields, deviceLabels)
	return nil
}
