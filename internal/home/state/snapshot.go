package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/holder"
	"github.com/shardline/shardline/internal/series"
)

const (
	snapshotMagic    = "SLHM"
	snapshotVersion  = 1
	storedPointBytes = 24
)

// Snapshot encodes the state. The checkpoint file that stores it adds the checksum.
func (s *State) Snapshot() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	header := storedState{
		Counters: s.Counters, Series: len(s.index.series), Arrivals: s.manifest.arrivals,
		Jobs: s.jobs, Receipts: s.receipts.order, Rules: s.plainRules(),
	}
	for _, f := range s.manifest.files {
		header.Files = append(header.Files, storedFile{holder.Built{Ref: *f.ref, Window: f.window, Runs: f.runs}, f.Lifetime})
	}
	data, _ := header.MarshalMsg(append([]byte(snapshotMagic), snapshotVersion))
	data = slices.Grow(data, int(s.HeadPoints)*storedPointBytes+header.Series*64)
	var (
		buf  []point
		last *device
	)
	for _, r := range s.index.series {
		buf = r.head.collect(buf, math.MinInt64, math.MaxInt64, math.MaxUint64)
		stored := storedSeries{Name: r.name, Same: r.device == last, KeepFrom: r.keepFrom, Cutoffs: r.cutoffs, Points: len(buf)}
		if last = r.device; !stored.Same {
			stored.Device = last.key
		}
		data, _ = stored.MarshalMsg(data)
		for _, p := range buf {
			data = binary.LittleEndian.AppendUint64(data, uint64(p.t))
			data = binary.LittleEndian.AppendUint64(data, math.Float64bits(p.v))
			data = binary.LittleEndian.AppendUint64(data, p.index)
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
	s.Applied = index
	return nil
}

func (s *State) decode(data []byte) error {
	if len(data) <= len(snapshotMagic) || string(data[:len(snapshotMagic)]) != snapshotMagic {
		return errors.New("not a home group's snapshot")
	}
	if version := data[len(snapshotMagic)]; version != snapshotVersion {
		return fmt.Errorf("snapshot version %d, want %d", version, snapshotVersion)
	}
	var header storedState
	data, err := header.UnmarshalMsg(data[len(snapshotMagic)+1:])
	if err != nil {
		return err
	}
	var device series.Device
	for range header.Series {
		var stored storedSeries
		if data, err = stored.UnmarshalMsg(data); err != nil {
			return err
		}
		if stored.Points < 0 || stored.Points > len(data)/storedPointBytes {
			return fmt.Errorf("%d head points in %d bytes", stored.Points, len(data))
		}
		if !stored.Same {
			device = stored.Device
		}
		r := s.index.add(series.Series{Name: stored.Name, Device: device})
		r.keepFrom, r.cutoffs, r.head.main = stored.KeepFrom, stored.Cutoffs, make([]point, stored.Points)
		for i := range r.head.main {
			le := binary.LittleEndian
			r.head.main[i] = point{int64(le.Uint64(data)), math.Float64frombits(le.Uint64(data[8:])), le.Uint64(data[16:])}
			data = data[storedPointBytes:]
		}
	}
	if slices.Contains(header.Receipts, nil) || slices.Contains(header.Arrivals, nil) {
		return errors.New("a receipt or an arrival list is nil")
	}
	for _, f := range header.Files {
		if slices.ContainsFunc(f.Built.Runs, func(run holder.RunInfo) bool { return int(run.Series) >= header.Series }) {
			return fmt.Errorf("file %v has an unknown series", f.Built.Ref.ID)
		}
		s.addFile(f.Built, f.Lifetime)
	}
	for _, r := range header.Receipts {
		s.receipts.add(r)
	}
	s.Counters, s.manifest.arrivals, s.jobs, s.rules = header.Counters, header.Arrivals, header.Jobs, parseRules(header.Rules)
	return nil
}
