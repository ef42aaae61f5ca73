package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// The two devices may be those of different requests that a gateway has joined.
func TestOneDevicesLongLabelsCostAnotherNoRoom(t *testing.T) {
	const limit, fields = 256 << 10, 100
	var b batch.Builder
	b.AddColumn(series.NewDevice(map[string]string{"note": strings.Repeat("x", 8000)}), "v", []int64{1}, []float64{1}, 1)
	for i := range fields {
		b.AddColumn(series.NewDevice(map[string]string{"turbine": "T7"}), fmt.Sprint("f", i), []int64{1}, []float64{1}, 1)
	}
	s, part := New(0), b.Split(1)[0].Data
	l, _ := s.Lookups(part, nil)
	entry := l.Write(WriteID{Low: 1}, nil)
	entry.MaxSeries, entry.Fair = s.NewSeries(part, l, limit).MaxSeries, true
	if s.Apply(1, 1, l.Encode(entry, part)); s.SeriesCount() != fields+1 {
		t.Errorf("%d series were added, and take %d bytes of %d", s.SeriesCount(), s.PromisedBytes(), limit)
	}
}
