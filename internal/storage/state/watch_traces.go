package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// A window that has lost points to expiry is final. A cut-off can go back, and a spared value goes with its device's last point,
// or with a delete. So a series that a rule reads then keeps a trace: the time of that value, which no query sees.

// leaveTrace comes before a series loses its spared value, or the expired points that may become that.
func (s *State) leaveTrace(r *record) {
	ws := &s.watches
	if len(ws.all) == 0 {
		return
	}
	ws.untold = max(ws.untold, r.keepFrom)
	if s.maySpare(r) && slices.ContainsFunc(ws.all, func(w *watch) bool { return w.reads(r) }) {
		ws.addTrace(r.id, s.lastExpired(r))
	}
}

// lastExpired returns a time after which a series has lost no point to expiry.
func (s *State) lastExpired(r *record) int64 {
	latest := int64(math.MinInt64)
	if logged := s.sparings.now(r.id).Value; logged.Has {
		latest = logged.T
	}
	first, last := s.purgeFrom(r), r.keepFrom-1
	if first >= r.keepFrom {
		return latest
	}
	if head, _ := r.head.Outline(first, last, 0, math.MaxUint64); head.Count > 0 {
		latest = max(latest, head.Last)
	}
	r.hasRun(first, last, func(run run) bool {
		if run.file.live() && r.shows(run, first, last, math.MaxUint64) {
			latest = max(latest, min(run.Last, last))
		}
		return false
	})
	if s.suspect(r, first, last, (*file).live) != nil {
		latest = max(latest, min(r.device.shelved.last, last))
	}
	return latest
}

func (ws *watches) addTrace(id uint32, t int64) {
	if own, has := ws.traceAt(id, math.MaxUint64); has {
		t = max(t, own)
	}
	if ws.traces == nil {
		ws.traces = map[uint32]trace{}
	}
	ws.traces[id] = trace{Series: id, T: t}
}

// traceAt may also return one that has come since the index.
func (ws *watches) traceAt(id uint32, index uint64) (t int64, has bool) {
	own, has := ws.traces[id]
	return own.T, has && (own.Until == 0 || index < own.Until)
}

func (s *State) hasTrace(r *record) bool {
	_, has := s.watches.traceAt(r.id, s.Applied)
	return has
}

func (s *State) dropTrace(r *record) {
	if t, has := s.watches.traceAt(r.id, s.Applied); has {
		s.watches.traces[r.id] = trace{Series: r.id, T: t, Until: s.Applied}
	}
}

func (s *State) forgetTraces() {
	maps.DeleteFunc(s.watches.traces, func(_ uint32, t trace) bool { return t.Until != 0 && !s.readable(0, t.Until) })
}

// Traces returns the traces of some series at a readable index, or of all if ids is nil. Only the times of the values count.
func (s *State) Traces(index uint64, ids []uint32) (all []retention.Spared) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if ids == nil {
		ids = slices.Sorted(maps.Keys(s.watches.traces))
	}
	for _, id := range ids {
		if t, has := s.watches.traceAt(id, index); has {
			all = append(all, traceOf(s.index.byID(id), t))
		}
	}
	return all
}

// TracesOn returns those that a device's series have now.
func (s *State) TracesOn(device series.Device) (all []retention.Spared) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if d := s.index.devices[device]; d != nil && len(s.watches.traces) > 0 {
		for _, r := range d.series {
			if t, has := s.watches.traceAt(r.id, s.Applied); has {
				all = append(all, traceOf(r, t))
			}
		}
	}
	return all
}

func traceOf(r *record, t int64) retention.Spared {
	return retention.Spared{Series: r.series(), Value: retention.Value{Has: true, T: t}}
}
