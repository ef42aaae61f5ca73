package state

import (
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/locks"
)

// frozen is the state as of one index, which is encoded in steps while later entries are applied. Encoding a large
// group takes a tenth of a second or more, and its writes and readers would otherwise wait for that.
//
// An entry that changes a few series first saves those that have yet to be encoded. One that may change any first encodes
// all that are left.
type frozen struct {
	// These never change.
	applied  uint64
	header   []byte // a storedState without what the next five have
	files    []storedFile
	arrivals []*Arrivals
	sparings sparings
	losses   losses
	index    *index // see index.listed
	size     int    // about that of the series

	left  []*record
	last  *device // of the series before those
	ready []byte  // the series before those, if an entry has encoded them
	saved map[*record]storedSeries
	rows  []byte
}

// freezer has the frozen states with series left. They and the list need the state's lock for writing, or else both
// that for reading and mu.
type freezer struct {
	mu   locks.Mutex[freezer]
	open []*frozen
}

func (s *State) freeze(forHash bool) *frozen {
	s.mu.RLock()
	defer s.mu.RUnlock()
	header := s.header()
	if forHash {
		header.Counters.LatePoints = 0 // it only hastens seals, and a restored replica counts fewer
	}
	f := &frozen{
		applied: s.Applied, files: header.Files, arrivals: slices.Clone(header.Arrivals),
		sparings: sparings{byID: s.sparings.byID.freeze()}, losses: s.losses.freeze(),
		index: s.index.listed(), size: int(s.HeadBytes) + header.Series*48,
		left: s.index.series, saved: map[*record]storedSeries{},
	}
	header.Files, header.Arrivals = nil, nil
	f.header, _ = header.MarshalMsg(buffers.Grow([]byte(nil), header.Msgsize()))
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	s.freezer.open = append(s.freezer.open, f)
	return f
}

// appendHeader needs no lock. It leaves room for so many more bytes.
func (f *frozen) appendHeader(data []byte, more int) []byte {
	bulk := storedState{Files: f.files, Arrivals: f.arrivals, Gaps: f.index.gaps(), Sparings: f.sparings.stored(), Losses: f.losses.stored()}
	data = buffers.Grow(data, len(f.header)+bulk.Msgsize()+more)
	buffers.Supply(data[len(data):cap(data)])
	fields, rest, _ := msgp.ReadMapHeaderBytes(f.header)
	all := fields // the last two are left out if they are empty
	for _, has := range [...]bool{bulk.Sparings != nil, bulk.Losses != nil} {
		if has {
			all++
		}
	}
	data = msgp.AppendMapHeader(data, all)
	for range fields {
		key, value, _ := msgp.ReadStringZC(rest)
		data = append(data, rest[:len(rest)-len(value)]...)
		rest, _ = msgp.Skip(value)
		switch string(key) {
		case "Files":
			data = appendList(data, bulk.Files, func(f *storedFile) msgp.Marshaler { return f })
		case "Arrivals":
			data = appendList(data, bulk.Arrivals, func(a **Arrivals) msgp.Marshaler { return *a })
		case "Gaps":
			data = appendList(data, bulk.Gaps, func(g *idGap) msgp.Marshaler { return g })
		default:
			data = buffers.Append(data, value[:len(value)-len(rest)])
		}
	}
	if bulk.Sparings != nil {
		data = appendList(msgp.AppendString(data, "Sparings"), bulk.Sparings, func(one *Sparing) msgp.Marshaler { return one })
	}
	if bulk.Losses != nil {
		data, _ = bulk.Losses.MarshalMsg(msgp.AppendString(data, "Losses"))
	}
	return data
}

func appendList[T any](data []byte, list []T, item func(*T) msgp.Marshaler) []byte {
	data = msgp.AppendArrayHeader(data, uint32(len(list)))
	for i := range list {
		data, _ = item(&list[i]).MarshalMsg(data)
	}
	return data
}

// stepRoom is enough for a step as a rule, so that append seldom copies all that came before: see buffers.Grow.
func (f *frozen) stepRoom() int { return min(f.size/8, 4<<20) }

// appendSeries appends the next few, each as one value. It holds the lock only for those.
func (s *State) appendSeries(data []byte, f *frozen) (_ []byte, more bool) {
	data = buffers.Grow(data, f.stepRoom())
	s.mu.RLock()
	s.freezer.mu.Lock()
	ready := f.ready
	if f.ready = nil; ready == nil {
		data = s.encodeStep(data, f)
	}
	more = len(f.left) > 0
	s.freezer.mu.Unlock()
	s.mu.RUnlock()
	return buffers.Append(data, ready), more
}

func (s *State) encodeStep(data []byte, f *frozen) []byte {
	step := f.left[:min(len(f.left), seriesPerStep)]
	for r := range s.eachOf(step) {
		stored, saved := f.saved[r]
		if !saved {
			stored = f.store(r)
		}
		if stored.SameDevice = r.device == f.last; !stored.SameDevice {
			f.last, stored.Device = r.device, r.device.key
		}
		data, _ = stored.MarshalMsg(data)
	}
	if f.left = f.left[len(step):]; len(f.left) == 0 {
		s.thaw(f)
	}
	return data
}

// store leaves out the device. The result lasts until the next call, or the series changes.
func (f *frozen) store(r *record) storedSeries {
	stored := storedSeries{Name: r.name, KeepFrom: r.keepFrom, Head: r.head.Own(), Type: uint8(r.kind)}
	if ro := r.endsRoster(); ro != nil {
		f.rows = ro.rows.Append(f.rows[:0])
		stored.Rows = f.rows
	}
	return stored
}

func (s *State) thaw(f *frozen) {
	f.left, f.saved = nil, nil
	s.freezer.open = slices.DeleteFunc(s.freezer.open, func(other *frozen) bool { return other == f })
}

// changing must come before an entry of keepsSeries changes a series.
func (s *State) changing(r *record) {
	if len(s.freezer.open) > 0 {
		s.save(r)
	}
}

// changingRows must come before it adds a row or a series to a device, whose last series is stored with the rows. d may be nil.
func (s *State) changingRows(d *device) {
	if len(s.freezer.open) > 0 && d != nil {
		s.save(d.series[len(d.series)-1])
	}
}

func (s *State) save(r *record) {
	for _, f := range s.freezer.open {
		if _, saved := f.saved[r]; !saved && len(f.left) > 0 && f.left[0].id <= r.id && r.id < f.index.nextID {
			stored := f.store(r)
			stored.Head, stored.Rows = slices.Clone(stored.Head), slices.Clone(stored.Rows)
			f.saved[r] = stored
		}
	}
}

// keepsSeries reports whether an entry leaves all that is stored of the series as it is, but for those that it saves.
func keepsSeries(entry Entry) bool {
	switch e := entry.(type) {
	case *Write:
		return !e.Carries
	case nil, *Begin, *Compact, *Tidy, *Renew, *Condemn, *Move, *Copy, *Shelve, *Vet, *Offload, *Audit, *Compare, *Put, *Evaluate, *Bar, *ShareBars, *AgeBars:
		return true
	}
	return false
}

// finishFrozen encodes the series that are left. It needs the lock, if only for reading.
func (s *State) finishFrozen() {
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	for len(s.freezer.open) > 0 {
		f := s.freezer.open[0]
		f.ready = s.encodeStep(buffers.Grow(f.ready, f.stepRoom()), f)
	}
}
