package remotewrite

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// messages returns the same series in each version, as Prometheus' own types encode them. Any more have a sample each.
func messages(t testing.TB, more ...string) map[Version][]byte {
	v1 := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{Help: "ignored"}}}
	var v2 writev2.Request
	symbols := writev2.NewSymbolTable()
	add := func(labels string, histograms int, samples ...prompb.Sample) {
		a := prompb.TimeSeries{Samples: samples, Histograms: make([]prompb.Histogram, histograms)}
		b := writev2.TimeSeries{Histograms: make([]writev2.Histogram, histograms), Metadata: writev2.Metadata{Type: 1}}
		for pair := range strings.FieldsSeq(labels) {
			name, text, _ := strings.Cut(pair, "=")
			a.Labels = append(a.Labels, prompb.Label{Name: name, Value: text})
			b.LabelsRefs = append(b.LabelsRefs, symbols.Symbolize(name), symbols.Symbolize(text))
		}
		for _, s := range samples {
			b.Samples = append(b.Samples, writev2.Sample{Value: s.Value, Timestamp: s.Timestamp, StartTimestamp: 1})
		}
		v1.Timeseries, v2.Timeseries = append(v1.Timeseries, a), append(v2.Timeseries, b)
	}
	add("A=é __name__=up job=x empty=", 0, prompb.Sample{}, prompb.Sample{Value: 1.5, Timestamp: -2},
		prompb.Sample{Value: math.Float64frombits(value.StaleNaN), Timestamp: 3}, prompb.Sample{Value: math.NaN(), Timestamp: 4},
		prompb.Sample{Value: math.Inf(1), Timestamp: 5})
	add("job=nameless", 0, prompb.Sample{Value: 1})
	add("__name__=h", 1, prompb.Sample{Timestamp: math.MaxInt64})
	add("__name__=a __name__=b", 0, prompb.Sample{Value: 1})
	for i, labels := range more {
		add(labels, 0, prompb.Sample{Value: float64(i % 3), Timestamp: int64(i + 1)})
		v2.Timeseries[len(v2.Timeseries)-1].Samples[0].StartTimestamp = 0
	}
	v2.Symbols = symbols.Symbols()
	one, err1 := v1.Marshal()
	two, err2 := v2.Marshal()
	if err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	return map[Version][]byte{V1: one, V2: two}
}

func decode(version Version, message []byte) (*Decoder, error) {
	d := &Decoder{Version: version, Builder: &batch.Builder{}, Report: &batch.Report{}, Grown: func() error { return nil }}
	return d, d.Decode(message)
}

func TestBothVersions(t *testing.T) {
	const want = `up{A="é",job="x"} [-2000000 0] [1.5 0]; 1 non_finite; 2 bad_series; 3 syntax; 3 unsupported; 4 bad_series; 2 skipped`
	for version, message := range messages(t) {
		d, err := decode(version, message)
		if err != nil {
			t.Fatal(err)
		}
		var got string
		var r batch.Reader
		for r.Reset(d.Builder.Split(1)[0].Data); r.Next(); {
			got += fmt.Sprint(d.Builder.Origin(0).Series, " ", r.T, r.V, "; ")
		}
		for _, refusal := range d.Report.First {
			got += fmt.Sprint(refusal.Line, " ", refusal.Reason, "; ")
		}
		got += fmt.Sprint(d.Report.Skipped, " skipped")
		if got != want {
			t.Errorf("version %d: got %s", version, got)
		}
		if _, err := decode(version, message[:len(message)-1]); err == nil {
			t.Errorf("version %d: a cut message was accepted", version)
		}
	}
}

// A 2.0 message that is labelled as 1.0 holds no field of 1.0, and must not pass for an empty one.
func TestWrongVersionIsAnError(t *testing.T) {
	all := messages(t)
	for version, other := range map[Version]Version{V1: V2, V2: V1} {
		if _, err := decode(version, all[other]); err == nil {
			t.Errorf("version %d accepted a message of version %d", version, other)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for version, message := range messages(f) {
		f.Add(version == V2, message)
	}
	f.Fuzz(func(t *testing.T, second bool, message []byte) {
		d, err := decode(map[bool]Version{false: V1, true: V2}[second], message)
		if err != nil {
			return
		}
		var r batch.Reader
		for _, part := range d.Builder.Split(2) {
			for r.Reset(part.Data); r.Next(); {
				if len(r.Name) == 0 || r.V[0]*0 != 0 {
					t.Fatalf("stored %+v", r.Column)
				}
			}
		}
	})
}

func FuzzRememberedLabelsChangeNothing(f *testing.F) {
	for version, message := range messages(f, slices.Repeat([]string{"__name__=a id=1", "__name__=b id=1", "__name__=a id=2", "__name__=b id=2", "__name__=a", "__name__=a id=1", "__name__=a id=1 z=3"}, 3)...) {
		f.Add(version == V2, message)
	}
	scope := func(device []byte) series.Names {
		if !bytes.Contains(device, []byte("2")) {
			return nil
		}
		return func(name []byte) bool { return name[0] == 'a' }
	}
	decoders := [2]*Decoder{{plainly: true}, {}}
	f.Fuzz(func(t *testing.T, second bool, message []byte) {
		if _, first, last := Glance(message, V1); first > last {
			t.Errorf("a glance saw times from %d to %d", first, last)
		}
		var got [2][]any
		for i, d := range decoders {
			d.Version, d.Scope, d.Grown = map[bool]Version{false: V1, true: V2}[second], scope, func() error { return nil }
			d.Builder, d.Report = new(batch.Builder), new(batch.Report)
			got[i] = []any{fmt.Sprint(d.Decode(message)), d.Builder.Split(1), d.Report}
		}
		if !reflect.DeepEqual(got[0], got[1]) {
			t.Errorf("got %+v, want %+v", got[1], got[0])
		}
	})
}
