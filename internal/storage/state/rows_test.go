package state

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const rowDevices, rowFields = 3, 12

// rowPart has a point of each field from one on. Its value is the field's number.
func rowPart(from int, as series.Type, t int64) batch.Part {
	var b batch.Builder
	for d := range rowDevices {
		for field := from; field < rowFields; field++ {
			name := series.Series{Name: fmt.Sprint(field), Device: series.NewDevice(map[string]string{"id": fmt.Sprint(d)})}
			if field == from {
				b.BeginLine(b.Device([]byte(name.Device)), d)
			}
			b.Add(b.Name([]byte(name.Name)).As(as), t, float64(field))
		}
	}
	b.ListFields()
	return b.Split(1)[0]
}

// withRows returns a state whose devices' fields 0 have the lowest IDs.
func withRows() script {
	s := script{New(0)}
	s.CodeRows(math.MaxInt64)
	names := namesOf(rowPart(0, series.Float, 0))
	s.apply(&Begin{Define: slices.Concat([]series.Series{names[0], names[rowFields], names[2*rowFields]}, names)}, nil)
	return s
}

// logged returns what a leader would log for a part.
func (s script) logged(t *testing.T, part batch.Part) []byte {
	t.Helper()
	l, err := s.Lookups(part.Data, nil)
	if err != nil || !l.rows {
		t.Fatalf("the entry has rows: %v, %v", l != nil && l.rows, err)
	}
	return l.Encode(l.Write(WriteID{High: uint64(part.First), Low: s.Applied}, nil), part.Data)
}

func (s script) commit(entry []byte) *Result { return s.Apply(s.Applied+1, 1, entry).(*Result) }

func (s script) views(t *testing.T, index uint64) ([]View, *Unsealing) {
	t.Helper()
	reading, unsealing, err := s.Read(index, &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64})
	if err != nil || len(reading.Views) == 0 {
		t.Fatalf("no series were read: %v", err)
	}
	return reading.Views, unsealing
}

func TestWhichRowsAreCoded(t *testing.T) {
	var b batch.Builder
	for i, name := range namesOf(rowPart(0, series.Float, 0))[:rowFields] {
		b.AddColumn(name.Device, name.Name, []int64{int64(100 + i/(rowFields-1))}, []float64{1}, 1)
	}
	line, ownTimes := rowPart(0, series.Float, 100), b.Split(1)[0]
	for i, c := range []struct {
		liveFrom *int64
		part     batch.Part
		coded    bool
	}{{nil, line, false}, {nil, ownTimes, false}, {new(int64(50)), line, true}, {new(int64(50)), ownTimes, false}, {new(int64(200)), ownTimes, true}} {
		s := withRows()
		s.liveFrom.Store(c.liveFrom)
		entry := s.logged(t, c.part)
		e, rest, _ := decodeEntry(entry)
		w := e.(*Write)
		if w.Coded != (c.liveFrom != nil) || slices.ContainsFunc(w.readStretches(nil, rest), func(st stretch) bool { return st.coded != c.coded }) {
			t.Errorf("case %d: the entry is %+v, and its rows should be coded: %v", i, w, c.coded)
		}
		if s.commit(entry); s.HeadPoints != int64(c.part.Points) {
			t.Errorf("case %d: %d points are stored", i, s.HeadPoints)
		}
	}
}

func TestRowsKeepTheirSeriesWhenAnotherIsForgotten(t *testing.T) {
	s := withRows()
	s.commit(s.logged(t, rowPart(1, series.Float, 1)))
	underWay := s.logged(t, rowPart(1, series.Float, 2))
	s.apply(&Begin{Seal: true}, nil)
	job := s.Applied
	s.PlanSeal()
	s.apply(&Forget{Series: []uint32{0}}, nil)
	if !s.commit(underWay).Stale {
		t.Fatal("an entry went by the former places")
	}
	s.commit(s.logged(t, rowPart(1, series.Float, 3)))
	views, _ := s.views(t, s.Applied)
	for _, view := range views {
		if !slices.Equal(view.T, []int64{1, 3}) || fmt.Sprint(view.V[0]) != view.Series.Name || view.V[1] != view.V[0] {
			t.Errorf("%v has %v at %v", view.Series, view.V, view.T)
		}
	}
	if s.apply(&Seal{Job: job}, nil).Stale || s.HeadPoints != int64(len(views)) {
		t.Errorf("the seal left %d points in %d series", s.HeadPoints, len(views))
	}
}

func TestSealedRowsKeepTheirIndexesWhenASeriesIsForgotten(t *testing.T) {
	s := withRows()
	s.commit(s.logged(t, rowPart(1, series.Float, 2)))
	between := s.Applied
	s.commit(s.logged(t, rowPart(1, series.Float, 1)))
	s.apply(&Begin{Seal: true}, nil)
	var columns []Column
	_ = s.EachUnsealed(s.Applied, nil, func(c Column) error {
		columns = append(columns, Column{Series: c.Series, T: slices.Clone(c.T), V: slices.Clone(c.V)})
		return nil
	})
	w := world{files: map[cluster.FileID]map[uint32]manifest.Points{}}
	s.apply(&Seal{Job: s.Applied, Files: w.build(s.Applied, columns)}, nil)
	s.apply(&Forget{Series: []uint32{0}}, nil)
	_, unsealing := s.views(t, between)
	wrong := func(m mask) bool { return !slices.Equal(m.visible, []bool{false, true}) }
	if len(unsealing.masks) != rowDevices*(rowFields-1) || slices.ContainsFunc(unsealing.masks, wrong) {
		t.Errorf("the earlier snapshot sees %v", unsealing.masks)
	}
}

func TestRowsChangeTypesAsColumnsDo(t *testing.T) {
	s := withRows()
	for at, step := range []struct{ written, want series.Type }{
		{series.Integer, series.Integer}, {series.Integer, series.Integer}, {series.Float, series.Float}, {series.Integer, series.Float},
	} {
		s.commit(s.logged(t, rowPart(0, step.written, int64(at))))
		views, _ := s.views(t, s.Applied)
		for _, view := range views {
			if view.Type != step.want || len(view.T) != at+1 {
				t.Fatalf("after write %d, %v is a %v with %d points", at, view.Series, view.Type, len(view.T))
			}
		}
	}
}

func TestANewSeriesLeavesOtherDevicesTheirRows(t *testing.T) {
	names := namesOf(rowPart(0, series.Float, 0))
	fresh := series.Series{Name: "5b", Device: names[rowFields].Device}
	for _, id := range []string{"small", "new", "small too"} {
		names = append(names, series.Series{Name: "0", Device: series.NewDevice(map[string]string{"id": id})})
	}
	var b batch.Builder
	for i, name := range append(names, fresh) {
		as := series.Float
		if name.Device == fresh.Device {
			as = series.Type(i % 2)
		}
		b.AddTyped(name, as, []int64{int64(100 + i/2), 200}, []float64{float64(i), 5}, 1)
	}
	part, s, plain := b.Split(1)[0], withRows(), withRows()
	for _, s := range []script{s, plain} {
		s.apply(&Begin{Define: []series.Series{names[len(names)-3], names[len(names)-1]}}, nil)
	}
	if l, _ := s.Lookups(part.Data, nil); l.AllKnown() {
		t.Error("the new series would take no room")
	}
	s.commit(s.logged(t, part))
	plain.commit(Encode(&Write{Checked: plain.Applied}, part.Data))
	got, _ := s.views(t, s.Applied)
	if want, _ := plain.views(t, plain.Applied); len(got) != len(names)+1 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, name := range []series.Series{names[0], names[2*rowFields]} {
		if r := s.index.find(name); r.device.roster.rows.Empty() || !r.head.Bare() {
			t.Errorf("%v has no row", name)
		}
	}

	old := withRows()
	old.liveFrom.Store(nil)
	if l, _ := old.Lookups(part.Data, nil); l.short != nil {
		t.Error("release 0.6.1 would get stretches with names")
	}
}

func TestASnapshotHasTheBuriedTimesOfADeviceOnce(t *testing.T) {
	sizeWith := func(coded bool) int {
		s := withRows()
		if !coded {
			s.liveFrom.Store(nil)
		}
		for at := range int64(100) {
			s.commit(s.logged(t, rowPart(0, series.Float, 1e18+at)))
		}
		before := s.Applied
		want, _ := s.views(t, before)
		s.Applied++
		eraser := s.newEraser(math.MinInt64, math.MaxInt64)
		for _, r := range s.index.series {
			eraser.erase(r)
		}
		data, restored := s.Snapshot(), script{New(0)}
		if err := restored.Restore(s.Applied, data); err != nil {
			t.Fatal(err)
		}
		if got, _ := restored.views(t, before); !reflect.DeepEqual(got, want) || !slices.Equal(restored.Snapshot(), data) {
			t.Errorf("with coded rows %v, the restored state has %v", coded, got)
		}
		return len(data)
	}
	if old, now := sizeWith(false), sizeWith(true); 3*now > 2*old {
		t.Errorf("it takes %d bytes, and %d as release 0.6.1 reads it", now, old)
	}
}

func TestEachIntegerOfALineIsCheckedAgainstItsFloatSeries(t *testing.T) {
	const fields = 10
	lines := func(at int64, middle series.Type) batch.Part { // the type of the middle device's last field
		var b batch.Builder
		for d, as := range [rowDevices]series.Type{series.Integer, middle, series.Integer} {
			b.BeginLine(b.Device([]byte(series.NewDevice(map[string]string{"id": fmt.Sprint(d)}))), d)
			for field := range fields - 1 {
				b.Add(b.Name(fmt.Append(nil, field)), at, 1)
			}
			b.Add(b.Name(fmt.Append(nil, fields-1)).As(as), at, 1)
		}
		b.ListFields()
		return b.Split(1)[0]
	}
	for _, stored := range []series.Type{series.Integer, series.Float} {
		s := withRows()
		s.commit(s.logged(t, lines(1, stored)))
		if l, err := s.Lookups(lines(2, series.Integer).Data, nil); err != nil || l.typed != (stored == series.Float) {
			t.Errorf("an integer for a series of type %v was misjudged: %v", stored, err)
		}
	}
}
