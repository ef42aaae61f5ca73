package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// The devices may be those of different requests that a gateway has joined.
func TestOneDevicesLongLabelsCostAnotherNoRoom(t *testing.T) {
	const limit, fields = 256 << 10, 100
	var b batch.Builder
	for i := range fields { // only some of these have room
		b.AddColumn(series.NewDevice(map[string]string{"essay": strings.Repeat("x", 8000)}), fmt.Sprint("f", i), []int64{1}, []float64{1}, 1)
	}
	b.AddColumn(series.NewDevice(map[string]string{"note": strings.Repeat("x", 8000)}), "v", []int64{1}, []float64{1}, 1)
	for i := range fields {
		b.AddColumn(series.NewDevice(map[string]string{"turbine": "T7"}), fmt.Sprint("f", i), []int64{1}, []float64{1}, 1)
	}
	s, part := New(0), b.Split(1)[0].Data
	l, _ := s.Lookups(part, nil)
	entry := l.Write(WriteID{Low: 1}, nil)
	fresh := s.NewSeries(part, limit)
	entry.MaxSeries, entry.Fair, entry.NoRoom = fresh.Ahead+1, true, fresh.NoRoom
	refused := s.Apply(1, 1, l.Encode(entry, part)).(*Result).Receipt.NoRoom
	if len(refused) == 0 || refused[len(refused)-1] >= fields || s.SeriesCount() != 2*fields+1-len(refused) {
		t.Errorf("%d series were added, and take %d bytes of %d; these points were refused: %v", s.SeriesCount(), s.PromisedBytes(), limit, refused)
	}
}
