// Package signals gives the sampling experiments their input: long series, cut into slice files.
package signals

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// The 90 days that every signal covers.
const (
	Start = int64(1_760_000_000 * time.Second)
	End   = Start + int64(90*24*time.Hour)
)

// Signal is one series.
type Signal struct {
	Name string
	T    []int64
	V    []float64
}

// Names lists some turbine sensors, and then the fleet's test shapes.
var Names = []string{"wind_speed", "winding_temp_1", "vibration_1", "status", "energy", "walk", "ramp", "flat", "arc", "bits", "sentinel"}

// Generate returns a signal of Names, thinned to at most 1 Hz.
func Generate(name string) (*Signal, error) {
	f, err := fleet.New(name, 1, 1)
	if err != nil {
		f, err = fleet.New("scada", 1, 1)
		if err != nil {
			return nil, err
		}
	}
	for i := range f.Len() {
		if f.Len() > 1 && f.Series(i).Name != name {
			continue
		}
		s, every := &Signal{Name: name}, max(1, int(f.Rate(i)))
		var t []int64
		var v []float64
		for day := Start; day < End; day += int64(24 * time.Hour) {
			t, v = f.Append(t[:0], v[:0], i, day, day+int64(24*time.Hour))
			for k := 0; k < len(t); k += every {
				s.T, s.V = append(s.T, t[k]), append(s.V, v[k])
			}
		}
		return s, nil
	}
	return nil, fmt.Errorf("no signal is named %q", name)
}

// Shard is the points [From, To) of a signal, in a slice file.
type Shard struct {
	From, To int
	Runs     []slice.Run
}

// Cut divides the signal into n shards.
func (s *Signal) Cut(n int) ([]Shard, error) {
	shards := make([]Shard, n)
	for i := range shards {
		from, to := i*len(s.T)/n, (i+1)*len(s.T)/n
		var b slice.Builder
		b.Add(0, s.T[from:to], s.V[from:to])
		file, err := slice.Open(b.Finish())
		if err != nil {
			return nil, err
		}
		run, err := file.Run(0)
		if err != nil {
			return nil, err
		}
		shards[i] = Shard{from, to, []slice.Run{run}}
	}
	return shards, nil
}

// Pieces returns the shards' shares of a chart's range, and the index of the first shard that has one.
func (s *Signal) Pieces(shards []Shard, spec *stitch.Spec) (pieces []stitch.Piece, firstShard int) {
	for _, shard := range shards {
		switch first, last := s.T[shard.From], s.T[shard.To-1]; {
		case last < spec.Start:
			firstShard++
		case first < spec.End:
			pieces = append(pieces, stitch.Piece{
				First: max(first, spec.Start), Last: min(last, spec.End-1),
				Count: int64(shard.To - shard.From), Exact: first >= spec.Start && last < spec.End,
			})
		}
	}
	return pieces, firstShard
}
