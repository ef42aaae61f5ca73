package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// DeleteExtent returns the points of a delete.
func DeleteExtent(selectors []string, exact []series.Series, first, last int64) Extent {
	n := names{Selectors: selectors}
	for _, name := range exact {
		n.Fields = append(n.Fields, seriesKey(name))
	}
	slices.Sort(n.Fields)
	return n.within(first, last)
}

// ReplaceExtent returns the points of a replacement.
func ReplaceExtent(spans []Replaced) Extent {
	var n names
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for _, span := range spans {
		n.Spans, first, last = append(n.Spans, keyedSpan{seriesKey(span.Series), span.First, span.Last}), min(first, span.First), max(last, span.Last)
	}
	slices.SortStableFunc(n.Spans, func(a, b keyedSpan) int { return cmp.Compare(a.Key, b.Key) })
	return n.within(first, last)
}

// everything is the Extent of an erasure of which nothing is known.
var everything = Extent{First: math.MinInt64, Last: math.MaxInt64}

// seriesKey is stored.
func seriesKey(name series.Series) uint64 {
	return xxhash.Sum64String(name.Name)*0x9e3779b97f4a7c15 + xxhash.Sum64String(name.Device)
}

func (n *names) within(first, last int64) Extent {
	data, _ := n.MarshalMsg(nil) // no field can fail to encode
	return Extent{first, last, bytes.Clone(s2.EncodeBetter(nil, data))}
}

func (e Extent) vague() bool { return len(e.Names) == 0 }

// exact reports whether the extent has no point that its erasures did not name.
func (e Extent) exact() bool {
	_, err := e.matcher()
	return !e.vague() && err == nil
}

// like reports whether a record keeps two extents as one.
func (e Extent) like(other Extent) bool {
	return bytes.Equal(e.Names, other.Names) && (e.vague() || e.First == other.First && e.Last == other.Last)
}

// Touches reports whether the extent has a point of a part, as a gateway sends it. Unless it is exact, that is a maybe.
func (e Extent) Touches(part []byte) bool { return e.touchesAmong(part, new(Onset)) }

// touchesAmong looks only at the devices that an Onset has reached.
func (e Extent) touchesAmong(part []byte, o *Onset) bool {
	var m *extentMatcher // most extents lie in the past, and need not be decoded
	reader := batch.Scan(part)
	defer reader.Close()
	for reader.Next() {
		if !anyWithin(reader.T, e.First, e.Last) || !o.hasReached(string(reader.Device)) {
			continue
		}
		if m == nil {
			var err error
			if m, err = e.matcher(); err != nil {
				return true
			}
		}
		if m.has(series.Series{Name: string(reader.Name), Device: string(reader.Device)}, reader.T) {
			return true
		}
	}
	return false
}

func anyWithin(times []int64, first, last int64) bool {
	return slices.ContainsFunc(times, func(at int64) bool { return first <= at && at <= last })
}

type extentMatcher struct {
	names
	selectors []selector.Selector
}

func (e Extent) matcher() (*extentMatcher, error) {
	if e.vague() {
		return &extentMatcher{selectors: []selector.Selector{{}}}, nil
	}
	m := new(extentMatcher)
	data, err := s2.Decode(nil, e.Names)
	if err == nil {
		_, err = m.UnmarshalMsg(data)
	}
	m.selectors = make([]selector.Selector, len(m.Selectors))
	for i, text := range m.Selectors {
		if text != "" && err == nil {
			m.selectors[i], err = selector.Parse(text)
		}
	}
	return m, err
}

// has takes times of which one lies within the extent's.
func (m *extentMatcher) has(name series.Series, times []int64) bool {
	key := seriesKey(name)
	at, _ := slices.BinarySearchFunc(m.Spans, key, func(s keyedSpan, key uint64) int { return cmp.Compare(s.Key, key) })
	for ; at < len(m.Spans) && m.Spans[at].Key == key; at++ {
		if anyWithin(times, m.Spans[at].First, m.Spans[at].Last) {
			return true
		}
	}
	_, itself := slices.BinarySearch(m.Fields, key)
	_, field := slices.BinarySearch(m.Fields, seriesKey(name.Numbers()))
	return itself || field || slices.ContainsFunc(m.selectors, func(sel selector.Selector) bool { return sel.Matches(name) })
}
