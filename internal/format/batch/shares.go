package batch

import (
	"slices"
	"sync/atomic"
)

// A Builder may hold several requests, one after another. Their ends are what Points returned after each.

// requestAt returns the request that has the point of some index. It tries a guess first.
func requestAt(ends []uint32, index uint32, guess int) int {
	if index < ends[guess] && (guess == 0 || index >= ends[guess-1]) {
		return guess
	}
	k, _ := slices.BinarySearch(ends, index+1)
	return k
}

// Requests returns, in order, those that have points in a Part from the last Split.
func (b *Builder) Requests(part Part, ends []uint32) (requests []int) {
	s, k := &b.splitter, 0
	for d, number := range s.deviceEncoder {
		for v := s.firstVisit[d]; v != none && number == s.encoderOf[part.Group]; v = s.nextVisit[v] {
			if _, strips := b.stripsIn(v); len(strips) > 0 {
				for index := strips[0].start; index < strips[len(strips)-1].end; index = ends[k] {
					k = requestAt(ends, index, k)
					requests = append(requests, k)
				}
			}
		}
	}
	slices.Sort(requests)
	return slices.Compact(requests)
}

// Share divides the outcome of a Part from the last Split, and calls credit for each request that had replays or refusals in it.
// It does nothing and returns false if it cannot tell whose the replays are.
func (b *Builder) Share(part Part, outcome *Outcome, ends []uint32, credit func(request int, report *Report)) bool {
	outcome = b.WithoutMarkers(part, outcome)
	switch {
	case outcome.Replays+outcome.Refused() == 0:
		return true
	case len(ends) == 1:
		var report Report
		report.AddOutcomes(b, []Part{part}, []Outcome{*outcome})
		credit(0, &report)
		return true
	}
	indexes, replayed, k := b.Indexes(part), outcome.Replayed, 0
	if replayed.Len() != outcome.Replays {
		if outcome.Replays < part.Points && requestAt(ends, slices.Min(indexes), 0) != requestAt(ends, slices.Max(indexes), 0) {
			return false
		}
		replayed = Stretches{0, uint32(outcome.Replays)}
	}
	shares := make([]*Outcome, len(ends))
	shareOf := func(ordinal uint32) *Outcome {
		if k = requestAt(ends, indexes[ordinal], k); shares[k] == nil {
			shares[k] = new(Outcome)
		}
		return shares[k]
	}
	for ordinal := range replayed.All {
		shareOf(ordinal).Replays++
	}
	for i, list := range outcome.refusals() {
		for _, ordinal := range *list {
			own := shareOf(ordinal).refusals()[i]
			*own = append(*own, ordinal)
		}
	}
	for k, share := range shares {
		if share != nil {
			report := Report{Replays: share.Replays, Refused: share.Refused()}
			for i, list := range share.refusals() {
				report.list(b, refusalReasons[i], earliest(nil, *list, indexes))
			}
			credit(k, &report)
		}
	}
	return true
}

var refusalReasons = [...]Reason{Conflict, TooOld, NoRoom}

func (o *Outcome) refusals() [len(refusalReasons)]*[]uint32 {
	return [...]*[]uint32{&o.Conflicts, &o.TooOld, &o.NoRoom}
}

// Refused returns how many points were.
func (o *Outcome) Refused() int { return len(o.Conflicts) + len(o.TooOld) + len(o.NoRoom) }

// Earliest returns the earliest time of the points after so many, of which there must be one.
func (b *Builder) Earliest(after int) int64 { return slices.Min(b.t[after:]) }

// Latest is Earliest for the latest time.
func (b *Builder) Latest(after int) int64 { return slices.Max(b.t[after:]) }

// AddAll adds the points of another Builder, on the same lines.
func (b *Builder) AddAll(other *Builder) {
	var device DeviceID
	for r, row := range other.rows {
		if r == 0 || row.device != other.rows[r-1].device {
			device = b.Device(other.devices.at(uint32(row.device)))
		}
		b.BeginLine(device, row.line)
		for p, end := other.stripsOf(uint32(r)); p < end; p++ {
			s := other.strips[p]
			b.AddPoints(b.Name(other.NameText(s.name)).As(s.name.kind()), other.t[s.start:s.end], other.valuesFor(&b.strings, s.name, other.v[s.start:s.end]))
		}
	}
}

var fillings atomic.Uint64

// Filling returns a number that no other Builder has, and that changes at Reset. IDs hold for as long as it does.
func (b *Builder) Filling() uint64 {
	if b.filling == 0 {
		b.filling = fillings.Add(1)
	}
	return b.filling
}

// Capacity estimates the bytes that the Builder keeps at Reset.
func (b *Builder) Capacity() int {
	const perStrip, perRow = 24, 24
	return BytesPerPoint*cap(b.t) + perStrip*cap(b.strips) + perRow*cap(b.rows) + 2*(cap(b.devices.text)+cap(b.names.text))
}
