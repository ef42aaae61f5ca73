package state

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// The file has a run of the model under release 0.6.1, with duplicates, deletes and seals of plain rows. Each entry comes
// after its term, the state's hash once it was applied, and its size.
func TestPlainRowsApplyAsTheyDid(t *testing.T) {
	zipped, err := os.ReadFile("testdata/0.6.1/plain-rows.gz")
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		t.Fatal(err)
	}
	log, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	next := func() uint64 {
		x, size := binary.Uvarint(log)
		log = log[size:]
		return x
	}
	s, withRows := New(0), 0
	for index := uint64(1); len(log) > 0; index++ {
		term, want, size := next(), next(), next()
		s.Apply(index, term, log[:size])
		log = log[size:]
		if index%7 == 0 {
			if err := s.Restore(index, s.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}
		if s.hash() != want {
			t.Fatalf("after entry %d the state is not that of release 0.6.1", index)
		}
		if ro := s.index.devices[testSeries[0].Device]; ro != nil && ro.roster != nil && !ro.roster.rows.Empty() {
			withRows++
		}
	}
	if withRows < 50 {
		t.Errorf("there were rows after only %d entries", withRows)
	}
}

// namingEntry returns one whose rows all name references, with its time.
func (s script) namingEntry(t *testing.T, from int64) (entry []byte, at int64) {
	t.Helper()
	for at = from; at < from+100; at++ {
		entry = s.logged(t, rowPart(0, series.Float, at))
		w, rest, _ := decodeEntry(entry)
		if !slices.ContainsFunc(w.(*Write).readStretches(nil, rest), func(st stretch) bool { return st.name == 0 }) {
			return entry, at
		}
	}
	t.Fatal("each entry brings a reference")
	return nil, 0
}

func TestARowNeedsItsReferenceWhole(t *testing.T) {
	for name, c := range map[string]struct {
		between func(s script)
		stale   bool
	}{
		"another write": {func(s script) { s.commit(s.logged(t, rowPart(0, series.Integer, 500))) }, false},
		"a checkpoint":  {func(s script) { _ = s.Restore(s.Applied, s.Snapshot()) }, false},
		"a seal": {func(s script) {
			s.apply(&Begin{Seal: true}, nil)
			s.apply(&Seal{Job: s.Applied}, nil)
		}, true},
		"a delete": {func(s script) {
			s.apply(&Delete{Checked: s.Applied, First: 1, Last: 1, Newest: 100, Series: []uint32{1}, Sealed: []int64{0}}, nil)
		}, true},
	} {
		s := withRows()
		s.commit(s.logged(t, rowPart(0, series.Float, 1)))
		underWay, at := s.namingEntry(t, 2)
		c.between(s)
		if stale := s.commit(underWay).Stale; stale != c.stale {
			t.Fatalf("after %s, the entry is stale: %v", name, stale)
		}
		if c.stale && s.commit(s.logged(t, rowPart(0, series.Float, at))).Stale {
			t.Fatalf("after %s, the second try is stale too", name)
		}
		views, _ := s.views(t, s.Applied)
		for _, view := range views {
			if i := slices.Index(view.T, at); i < 0 || fmt.Sprint(view.V[i]) != view.Series.Name {
				t.Errorf("after %s, %v has %v at %v", name, view.Series, view.V, view.T)
			}
		}
	}
}

// A gateway of release 0.6.1 sends a device's columns as they came.
func TestARowKeepsTheOrdinalsOfColumnsInAnyOrder(t *testing.T) {
	part := func(changed string) batch.Part {
		var b batch.Builder
		for _, name := range strings.Split("abcdefghijkl", "") {
			v := 1.0
			if name == changed {
				v = 2
			}
			b.AddColumn(testSeries[0].Device, name, []int64{1}, []float64{v}, 1)
		}
		part := b.Split(1)[0]
		part.Data = bytes.Replace(part.Data, []byte("\x01b\x01c"), []byte("\x01c\x01b"), 1)
		return part
	}
	s := withRows()
	s.apply(&Begin{Define: namesOf(part(""))}, nil)
	s.commit(s.logged(t, part("")))
	if got := s.commit(s.logged(t, part("b"))).Receipt; !slices.Equal(got.Conflicts, []uint32{1}) || got.Replays != 11 {
		t.Errorf("the receipt is %+v", got)
	}
}

func TestIntegersOfAnyFieldInALineAreCheckedForFloatSeries(t *testing.T) {
	part := func(last series.Type, at int64) batch.Part {
		var b batch.Builder
		for field := range 20 {
			b.AddTyped(series.Series{Name: fmt.Sprint(field), Device: testSeries[0].Device}, last*series.Type(field%10/9), []int64{at}, []float64{1}, 1)
		}
		b.AddColumn(testSeries[2].Device, "wind", []int64{1, 2, 3}, []float64{0.1, 0.2, math.Pi}, 1)
		return b.Split(1)[0]
	}
	s := withRows()
	s.apply(&Write{}, part(series.Float, 1).Data)
	if l, err := s.Lookups(part(series.Integer, 2).Data, nil); err != nil || !l.Write(WriteID{}, nil).Typed {
		t.Errorf("the entry would not notice an emptied series: %v", err)
	}
}

// A column that repeats a time divides its device's others between two rows.
func TestAnEntryGivesADeviceOneReference(t *testing.T) {
	part := func(at int64) batch.Part {
		var b batch.Builder
		for field := 10; field < 31; field++ {
			times := []int64{at, at}[:1+field/20-field/21]
			b.AddColumn(testSeries[0].Device, fmt.Sprint(field), times, []float64{float64(field), float64(field)}, 1)
		}
		return b.Split(1)[0]
	}
	s := withRows()
	s.apply(&Begin{Define: namesOf(part(0))}, nil)
	for at := range int64(5) {
		s.commit(s.logged(t, part(at)))
		if err := s.Restore(s.Applied, s.Snapshot()); err != nil {
			t.Fatal(err)
		}
	}
	views, _ := s.views(t, s.Applied)
	for _, view := range views {
		if len(view.V) != 5 || slices.ContainsFunc(view.V, func(v float64) bool { return fmt.Sprint(v) != view.Series.Name }) {
			t.Errorf("%v has %v", view.Series, view.V)
		}
	}
}
