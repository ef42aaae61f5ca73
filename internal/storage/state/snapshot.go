package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	snapshotMagic   = "SLHM"
	snapshotVersion = 3 // earlier versions differ only in fields that they lack
)

var le = binary.LittleEndian

// Snapshot encodes the state. The checkpoint file that stores it adds the checksum.
func (s *State) Snapshot() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	header := storedState{
		Counters: s.Counters, Series: len(s.index.series), Arrivals: s.manifest.arrivals,
		Jobs: s.jobs, Pins: s.pins, Packed: s.receipts.order, Rules: s.rules.plain(), Gaps: s.index.gaps(),
		Eras: s.storedEras(), Tombstones: s.storedTombstones(), Deletions: s.storedDeletions(),
	}
	for _, f := range s.manifest.files {
		header.Files = append(header.Files, storedFile{manifest.Built{Ref: *f.ref, Window: f.window, Runs: f.runInfos()}, f.Lifetime})
	}
	data, _ := header.MarshalMsg(append([]byte(snapshotMagic), snapshotVersion))
	data = slices.Grow(data, int(s.HeadBytes)+header.Series*64)
	axes := map[*axis]int{}
	var lastDevice *device
	for _, r := range s.index.series {
		late := &r.head.late
		stored := storedSeries{
			Name: r.name, SameDevice: r.device == lastDevice, KeepFrom: r.keepFrom,
			Values: len(r.head.v), Late: len(late.v),
		}
		if !stored.SameDevice {
			lastDevice, stored.Device = r.device, r.device.key
		}
		if a := r.head.axis; stored.Values > 0 {
			if stored.Axis = axes[a]; stored.Axis == 0 {
				stored.Axis, stored.Ticks = len(axes)+1, len(a.t)
				axes[a] = stored.Axis
			}
		}
		data, _ = stored.MarshalMsg(data)
		for i := range stored.Ticks {
			data = le.AppendUint64(le.AppendUint64(data, uint64(r.head.axis.t[i])), r.head.axis.index[i])
		}
		for _, v := range r.head.v {
			data = le.AppendUint64(data, math.Float64bits(v))
		}
		for i, v := range late.v {
			data = le.AppendUint64(le.AppendUint64(le.AppendUint64(data, uint64(late.axis.t[i])), math.Float64bits(v)), late.axis.index[i])
		}
	}
	return data
}

// Restore replaces the state with a snapshot that was taken at index. Empty data is the initial state.
func (s *State) Restore(index uint64, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	version := s.manifest.version
	s.reset()
	s.manifest.version = version + 1
	if len(data) > 0 {
		if err := s.decode(data); err != nil {
			s.reset()
			return fmt.Errorf("restore group %d: %w", s.group, err)
		}
	}
	s.Applied, s.labeled = index, index
	return nil
}

func (s *State) decode(data []byte) error {
	if len(data) <= len(snapshotMagic) || string(data[:len(snapshotMagic)]) != snapshotMagic {
		return errors.New("not a home group's snapshot")
	}
	if version := data[len(snapshotMagic)]; version < 1 || version > snapshotVersion {
		return fmt.Errorf("snapshot version %d, want at most %d", version, snapshotVersion)
	}
	var header storedState
	data, err := header.UnmarshalMsg(data[len(snapshotMagic)+1:])
	if err != nil {
		return err
	}
	var (
		device series.Device
		axes   []*axis
	)
	for range header.Series {
		var stored storedSeries
		if data, err = stored.UnmarshalMsg(data); err != nil {
			return err
		}
		if !stored.SameDevice {
			device = stored.Device
		}
		name := series.Series{Name: stored.Name, Device: device}
		if s.index.find(name) != nil {
			return fmt.Errorf("series %v comes twice", name)
		}
		header.Gaps = s.index.skipGap(header.Gaps)
		r := s.index.add(name)
		r.keepFrom = stored.KeepFrom
		if data, err = r.head.decode(&stored, &axes, data); err != nil {
			return fmt.Errorf("series %d: %w", r.id, err)
		}
	}
	if len(s.index.skipGap(header.Gaps)) > 0 {
		return errors.New("the removed series do not fit between the others")
	}
	if slices.Contains(header.Receipts, nil) || slices.Contains(header.Packed, nil) || slices.Contains(header.Arrivals, nil) {
		return errors.New("a receipt or an arrival list is nil")
	}
	for _, f := range header.Files {
		if slices.ContainsFunc(f.Built.Runs, func(run manifest.RunInfo) bool { return !s.index.hasAll(&run) }) {
			return fmt.Errorf("file %v has an unknown series", f.Built.Ref.ID)
		}
		s.addFile(f.Built, f.Lifetime)
	}
	for _, r := range header.Receipts {
		s.receipts.add(r)
	}
	for _, r := range header.Packed {
		s.receipts.keep(r)
	}
	for _, a := range header.Arrivals {
		s.manifest.addArrivals(a)
	}
	if !s.restoreTombstones(header.Tombstones) {
		return errors.New("a tombstone is malformed")
	}
	for _, d := range header.Deletions {
		s.remember(&d)
	}
	s.Counters, s.jobs, s.pins = header.Counters, header.Jobs, header.Pins
	s.restoreRules(header.Rules, header.Eras)
	s.countRetired()
	return nil
}

func (h *head) decode(stored *storedSeries, axes *[]*axis, data []byte) ([]byte, error) {
	if min(stored.Ticks, stored.Values, stored.Late) < 0 || max(stored.Ticks, stored.Values, stored.Late) > len(data) ||
		stored.Ticks*tickBytes+stored.Values*valueBytes+stored.Late*(tickBytes+valueBytes) > len(data) {
		return nil, errors.New("the head is cut short")
	}
	next := func() (word uint64) {
		word, data = le.Uint64(data), data[8:]
		return word
	}
	if stored.Ticks > 0 {
		a := &axis{t: make([]int64, stored.Ticks), index: make([]uint64, stored.Ticks)}
		for i := range a.t {
			a.t[i], a.index[i] = int64(next()), next()
		}
		*axes = append(*axes, a)
	}
	h.last = math.MinInt64
	if stored.Values > 0 {
		if stored.Axis < 1 || stored.Axis > len(*axes) || len((*axes)[stored.Axis-1].t) < stored.Values {
			return nil, fmt.Errorf("axis %d lacks %d times", stored.Axis, stored.Values)
		}
		h.axis, h.v = (*axes)[stored.Axis-1], make([]float64, stored.Values)
		for i := range h.v {
			h.v[i] = math.Float64frombits(next())
		}
		h.last = h.axis.t[len(h.v)-1]
	}
	if stored.Late > 0 {
		type latePoint struct {
			point
			index uint64
		}
		points := make([]latePoint, stored.Late)
		for i := range points {
			points[i] = latePoint{point{int64(next()), math.Float64frombits(next())}, next()}
		}
		slices.SortStableFunc(points, func(a, b latePoint) int { return cmp.Compare(a.index, b.index) })
		a := new(axis)
		for _, p := range points {
			a.t, a.index, h.late.v, h.last = append(a.t, p.t), append(a.index, p.index), append(h.late.v, p.v), max(h.last, p.t)
		}
		a.sortTail()
		h.late.axis = a
	}
	return data, nil
}
