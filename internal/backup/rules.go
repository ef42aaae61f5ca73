package backup

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// listLeftToRules adds what the cluster that goes on from the backup must know to keep the results of its rules right.
func (d *describer) listLeftToRules() error {
	if !d.contents.leftToRules {
		return nil
	}
	w, err := d.Home.Watcher(d.req.Group)
	if err != nil {
		return err
	}
	index := d.req.Index
	d.image.Traces, d.image.Erased, d.holdsExpiry = w.State.Traces(index, nil), w.State.Erased(index), w.State.HoldsExpiry(index, d.req.Taken)
	if !w.State.Readable(index) {
		return cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
	}
	return nil
}

// restoreLeftToRules leaves the erasures to a whole restore, as only that has rules begin anew.
func (st *step) restoreLeftToRules(ctx context.Context) error {
	image, req := st.plan.image, st.req
	err := st.Leaders.Bestow(ctx, state.Bestow{By: req.By, Values: st.plan.wanted(image.Traces, req), Traces: true}, nil)
	if err != nil || len(image.Erased) == 0 || len(req.Selectors) > 0 {
		return err
	}
	return st.Leaders.Recheck(ctx, req.Leader, state.Recheck{Devices: image.Erased})
}

// recheckRestored follows all steps of a restore into a live cluster. That may have written the backup's episodes and statistics
// after the rules had followed its other points, so they look at those again.
func (st *step) recheckRestored(ctx context.Context) error {
	devices := st.plan.restored(rule.Including(st.req.First, min(st.req.Last, st.Runtime.Wall().UnixNano())))
	if len(devices) == 0 {
		return nil
	}
	return st.Leaders.Recheck(ctx, st.req.Leader, state.Recheck{Devices: devices})
}

// restored lists the devices with wanted series, each with one span that has their points within some times.
func (p *plan) restored(within rule.Span) (devices []rule.Given) {
	spans := map[uint32]rule.Span{}
	for i := range p.image.Files {
		for _, run := range p.image.Files[i].Runs {
			span := rule.Including(run.First, run.Last).Meet(within)
			if span.Empty() {
				continue
			}
			for _, one := range p.image.SeriesOf(&run) {
				spans[one.ID] = span.Hull(cmp.Or(spans[one.ID], span))
			}
		}
	}
	places := map[series.Device]int{}
	for _, one := range p.image.Series {
		span := spans[one.ID].Meet(rule.Including(one.KeepFrom, math.MaxInt64))
		if span.Empty() || !p.wants(one.Name) {
			continue
		}
		at, isListed := places[one.Name.Device]
		if !isListed {
			at, devices = len(devices), append(devices, rule.Given{Device: one.Name.Device, Spans: []rule.Span{span}})
			places[one.Name.Device] = at
		}
		d := &devices[at]
		d.Names, d.Spans[0] = append(d.Names, one.Name.Name), d.Spans[0].Hull(span)
	}
	return devices
}

// leftToRules is what a share of a standby's round changes of that.
type leftToRules struct {
	traces, spent []retention.Spared
	erased        []rule.Given // of both sides, since the round may be undone
}

func (m *matcher) leftToMirror(had, wanted []*archive.Image) (left leftToRules) {
	isWanted := map[retention.Spared]bool{}
	for i, image := range slices.Concat(wanted, had) {
		for _, t := range image.Traces {
			switch {
			case !m.req.Share.has(t.Series):
			case i < len(wanted):
				left.traces, isWanted[t] = append(left.traces, t), true
			case !isWanted[t]:
				left.spent = append(left.spent, t)
			}
		}
		left.erased = append(left.erased, image.Erased...)
	}
	return left
}

func (m *matcher) mirrorLeftToRules(ctx context.Context) error {
	if !m.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	err := m.Leaders.Bestow(ctx, state.Bestow{By: m.req.By, Values: m.left.spent, Traces: true, Mirror: true}, nil)
	if err == nil {
		err = m.Leaders.Bestow(ctx, state.Bestow{By: m.req.By, Values: m.left.traces, Traces: true}, nil)
	}
	t := m.Control.Topology()
	if isRetreat := m.req.Want.Edition.Backup == ""; err != nil || isRetreat || !t.HasRules && len(m.left.erased) == 0 {
		return err
	}
	group := m.req.Share.Group % cluster.GroupID(len(t.Groups))
	return m.Leaders.Recheck(ctx, group, state.Recheck{Epoch: m.req.By.Epoch, Devices: m.left.erased})
}
