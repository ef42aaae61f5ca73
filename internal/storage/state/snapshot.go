package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

const (
	snapshotMagic   = "SLHM"
	snapshotVersion = 3 // earlier versions lack some fields, and have plain heads and runs
)

// Snapshot encodes the state. The checkpoint file that stores it adds the checksum.
func (s *State) Snapshot() []byte { return s.Freeze()() }

// Freeze implements consensus.Freezing.
func (s *State) Freeze() (snapshot func() []byte) {
	f := s.freeze(false)
	return func() []byte { return s.encode(f) }
}

// encode returns the header and then each series.
func (s *State) encode(f *frozen) []byte {
	data := f.appendHeader(append([]byte(snapshotMagic), snapshotVersion), f.size+f.stepRoom())
	for more := true; more; {
		data, more = s.appendSeries(data, f)
	}
	return data
}

// header leaves out the Gaps, the Sparings and the Losses.
func (s *State) header() *storedState {
	header := storedState{
		Counters: s.Counters, Series: len(s.index.series), Arrivals: s.manifest.arrivals,
		Jobs: s.jobs, Lasting: s.lasting, Pins: s.pins, Packed: s.receipts.order, Rules: s.rules.plain(),
		Eras: s.storedEras(), Tombstones: s.storedTombstones(), Deletions: s.storedDeletions(),
		DeleteIDs: s.deleteIDs.stored(), Restoring: s.restoring, Splits: s.splits, Origin: s.origin,
		SpentIDs: s.deleteIDs.spent, Retypings: s.retypings.stored(),
	}
	for _, f := range s.manifest.files {
		switch {
		case !f.isSlice():
			header.Others = append(header.Others, storedOther{*f.ref, f.window, f.From, f.Until})
		case f.shelf != nil:
			header.Shelved = append(header.Shelved, f.storedShelved())
		default:
			header.Files = append(header.Files, storedFile{manifest.Built{Ref: *f.ref, Window: f.window}, f.Lifetime, *f.runs})
		}
	}
	header.Spans, header.Transfers = s.storedSpans(), s.storedTransfers()
	header.Registry, header.Bars = s.registry.stored(), s.storedBars()
	header.Watches, header.Waits = s.watches.stored(), s.waits.stored()
	s.strings.storeIn(&header)
	return &header
}

// Restore replaces the state with a snapshot that was taken at index. Empty data is the initial state.
func (s *State) Restore(index uint64, data []byte) error {
	s.reachedAt = s.now()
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
	if len(data) > 0 && cluster.Leapt(s.Applied, index) { // an heir goes on from its state under a new index
		s.leapFrom, s.leapTo = s.Applied, index
	}
	s.Applied, s.labeled, s.losses.changed = index, index, index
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
		device    series.Device
		axes      [][]head.Timed[uint64]
		previous  = new(head.Head)
		headBytes int
	)
	for range header.Series {
		s.progress.Add(1)
		var stored storedSeries
		data, err = stored.UnmarshalMsg(data)
		if err != nil {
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
		r.setKind(series.Type(stored.Type))
		if len(stored.Head) > 0 {
			err = s.heads.Restore(&r.head, stored.Head)
		} else {
			data, err = restorePlain(&s.heads, &r.head, &stored, &axes, data)
		}
		if ro := r.device.roster; err == nil && ro != nil && len(stored.Rows) > 0 {
			err = ro.rows.Restore(stored.Rows, len(ro.ids))
			headBytes += ro.rows.Bytes()
			s.dense.add(r.device, ro.rows.Points(), 0)
		}
		if err != nil {
			return fmt.Errorf("series %d: %w", r.id, err)
		}
		s.dense.add(r.device, r.head.MarkedPoints(), r.head.MarkedPoints())
		r.head.AdoptShape(previous)
		previous, headBytes = &r.head, headBytes+len(r.head.Own())
	}
	if len(s.index.skipGap(header.Gaps)) > 0 {
		return errors.New("the removed series do not fit between the others")
	}
	if slices.Contains(header.Receipts, nil) || slices.Contains(header.Packed, nil) || slices.Contains(header.Arrivals, nil) {
		return errors.New("a receipt or an arrival list is nil")
	}
	if err := s.restoreShelves(&header); err != nil {
		return err
	}
	for _, f := range header.Files {
		if len(f.Built.Runs) > 0 && !slices.ContainsFunc(f.Built.Runs, func(run manifest.RunInfo) bool { return !s.index.hasAll(&run) }) {
			f.Runs = newRunTable(f.Built.Runs)
		}
		if f.Built.Ref.ID.Kind() != cluster.SliceFile || !f.Runs.sound() || !s.index.hasSeriesOf(&f.Runs) {
			return fmt.Errorf("file %v has an unknown series", f.Built.Ref.ID)
		}
		s.addFile(f.Built.Ref, f.Built.Window, f.Runs, f.Lifetime)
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
	if !s.restoreSparings(header.Sparings) {
		return errors.New("a spared value has an unknown series")
	}
	if !s.restoreLosses(header.Losses) {
		return errors.New("a record of lost spans is malformed")
	}
	for _, d := range header.Deletions {
		s.deletions.add(&d)
	}
	for _, d := range header.DeleteIDs {
		s.deleteIDs.add(d)
	}
	if err := s.registry.restore(header.Registry); err != nil {
		return err
	}
	s.spend(header.SpentIDs)
	s.retypings.add(header.Retypings...)
	s.restoring, s.splits, s.origin = header.Restoring, header.Splits, header.Origin
	s.Counters, s.jobs, s.lasting, s.pins = header.Counters, header.Jobs, header.Lasting, header.Pins
	if header.Waits != nil {
		s.waits = *header.Waits
	}
	s.lastReplace = s.LastDelete // a snapshot does not tell the two apart
	s.strings = stringsIn(&header, s.Applied)
	s.HeadBytes = int64(headBytes) + s.strings.inHeads.bytes()
	if !s.restoreTransfers(header.Transfers) {
		return errors.New("a round is open, and has no transit")
	}
	s.restoreRules(header.Rules, header.Eras)
	s.restoreBars(header.Bars)
	s.watches = watchesOf(header.Watches, s.Applied)
	s.countRetired()
	return nil
}

// restorePlain reads the head that follows a series in versions 1 and 2: its times and log indexes, unless it
// shares those of an earlier series; its values; and then its late points, each with its index.
func restorePlain(hw *head.Writer, h *head.Head, stored *storedSeries, axes *[][]head.Timed[uint64], data []byte) ([]byte, error) {
	if min(stored.Ticks, stored.Values, stored.Late) < 0 || max(stored.Ticks, stored.Values, stored.Late) > len(data) ||
		stored.Ticks*tickBytes+stored.Values*valueBytes+stored.Late*(tickBytes+valueBytes) > len(data) {
		return nil, errors.New("the head is cut short")
	}
	next := func() (word uint64) {
		word, data = binary.LittleEndian.Uint64(data), data[8:]
		return word
	}
	if stored.Ticks > 0 {
		axis := make([]head.Timed[uint64], stored.Ticks)
		for i := range axis {
			axis[i] = head.Timed[uint64]{T: int64(next()), V: next()}
		}
		*axes = append(*axes, axis)
	}
	if stored.Values > 0 && (stored.Axis < 1 || stored.Axis > len(*axes) || len((*axes)[stored.Axis-1]) < stored.Values) {
		return nil, fmt.Errorf("axis %d lacks %d times", stored.Axis, stored.Values)
	}
	type written struct {
		head.Point
		index uint64
	}
	var points []written
	for i := range stored.Values {
		at := (*axes)[stored.Axis-1][i]
		points = append(points, written{head.Point{T: at.T, V: math.Float64frombits(next())}, at.V})
	}
	for range stored.Late {
		points = append(points, written{head.Point{T: int64(next()), V: math.Float64frombits(next())}, next()})
	}
	slices.SortStableFunc(points, func(a, b written) int { return cmp.Compare(a.index, b.index) })
	for _, p := range points {
		hw.Add(h, []int64{p.T}, []float64{p.V}, p.index)
	}
	return data, nil
}
