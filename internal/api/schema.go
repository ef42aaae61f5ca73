package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
)

// listSchema answers with the names in each measurement. It is whole or an error, since a part would pass for a narrower table.
func (s *server) listSchema(w *response, r *http.Request) error {
	scope, _, err := s.readLookup(w, r)
	if err != nil {
		return err
	}
	scope.Reduce, scope.Namesakes = chart.Reduction{Keep: series.SourceLabels, Others: chart.BlankOthers}, true
	found, more, err := s.find(w, r, scope, maxListed)
	if err != nil {
		return err
	}
	if more {
		found.Release()
		return cluster.Errorf(cluster.OverBudget, "the series have over %d pairs of a field and a set of labels: select fewer", maxListed)
	}
	s.sendListed(w, map[string]any{"snapshot": found.Snapshot, "measurements": plan.Measurements(found.Series)}, found.Release)
	return nil
}

// listDevices answers with the labels of each device that has a matching series.
func (s *server) listDevices(w *response, r *http.Request) error {
	scope, limit, err := s.readLookup(w, r)
	if err != nil {
		return err
	}
	scope.Reduce = chart.Reduction{DropName: true}
	if after := r.URL.Query().Get("after"); after != "" {
		var labels map[string]string
		if err := decodeStrictly([]byte(after), &labels, "after"); err != nil {
			return err
		}
		const beforeAnyLabel = "\xff" // the zero place would be before the device that has none
		scope.After = &chart.Place{Series: series.Series{Device: cmp.Or(series.NewDevice(labels), beforeAnyLabel)}}
	}
	found, more, err := s.find(w, r, scope, limit)
	if err != nil {
		return err
	}
	devices := slices.Grow([]map[string]string{}, len(found.Series))
	for _, one := range found.Series {
		devices = append(devices, maps.Collect(series.Labels(one.Device)))
	}
	s.sendListed(w, map[string]any{"snapshot": found.Snapshot, "truncated": more, "devices": devices}, found.Release)
	return nil
}
