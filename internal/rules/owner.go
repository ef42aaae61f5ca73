package rules

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// own returns the results that the rule may store or erase. It rejects the others, if they have points.
func (r *round) own(results []result) []result {
	var (
		device series.Device
		unfit  error // of that
	)
	return slices.DeleteFunc(results, func(res result) bool {
		if res.series.Device != device {
			device = res.series.Device
			_, unfit = series.New(r.Name, labelsOf(device))
		}
		err := unfit
		if r.Alert != nil && series.Value(res.source.device, rule.SourceLabel) != "" { // they would be another device's too
			err = errors.New("its device has the label " + rule.SourceLabel)
		}
		if err == nil && len(res.series.Name) > series.MaxNameBytes {
			err = series.CheckName([]byte(res.series.Name))
		}
		if err != nil && len(res.points) > 0 {
			r.reject(res, fmt.Errorf("its results cannot be stored, as %w", err))
		}
		return err != nil
	})
}

// room returns which the rule's results may take, of disks and of indexes.
func (r *round) room() *home.Results {
	room := &home.Results{FreesSpace: r.Store != nil && len(r.Control.Topology().Retention) > 0}
	if r.Alert == nil || r.Owner.Admin {
		return room
	}
	room.ReadersAlerts = []string{r.Name}
	for _, p := range r.catalog.Load().programs {
		if p.Name != r.Name && mayChange(r.caller, p) && (p.Alert != nil || p.Episodes != nil) {
			room.ReadersAlerts = append(room.ReadersAlerts, p.Name)
		}
	}
	return room
}

var (
	errNoRoom        = errors.New("the index has no more room for the results of rules: give the nodes more memory")
	errNoReadersRoom = errors.New("the index has no more room for the episodes of this token: have an admin apply the rule, or delete some")
)

// rejectUnplaced rejects those of the results of one write whose series have found no room.
func (r *round) rejectUnplaced(results []result, b *batch.Builder, parts []batch.Part, outcomes []batch.Outcome) {
	var refused []uint32
	for i, o := range outcomes {
		if len(o.NoRoom) == 0 {
			continue
		}
		indexes := b.Indexes(parts[i])
		for _, ordinal := range o.NoRoom {
			refused = append(refused, indexes[ordinal])
		}
	}
	slices.Sort(refused)
	err, end := errNoRoom, uint32(0)
	if r.Alert != nil && !r.Owner.Admin {
		err = errNoReadersRoom
	}
	for i := 0; len(refused) > 0; i++ {
		end += uint32(len(results[i].points))
		if n, _ := slices.BinarySearch(refused, end); n > 0 {
			r.reject(results[i], err)
			refused = refused[n:]
		}
	}
}
