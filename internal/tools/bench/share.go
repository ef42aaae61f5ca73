package bench

import (
	"fmt"
	"maps"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// Part is one of several load generators that divide a fleet's devices. Its zero value is the only one.
type Part struct{ Index, Of int }

// UnmarshalText reads a form like 0/4.
func (p *Part) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &p.Index, &p.Of); err != nil || p.Index < 0 || p.Index >= p.Of {
		return fmt.Errorf("part %q is not I/N with I from 0 to N-1", text)
	}
	return nil
}

// span is the numbers in [from, to).
type span struct{ from, to int }

func (s span) len() int { return s.to - s.from }

// piece returns the ith of n nearly equal pieces.
func (s span) piece(i, n int) span { return span{s.from + s.len()*i/n, s.from + s.len()*(i+1)/n} }

// devices returns the devices that this generator writes.
func (p Part) devices(f *fleet.Fleet) span { return span{0, f.Devices()}.piece(p.Index, max(p.Of, 1)) }

func publicSeries(f *fleet.Fleet, i int) client.Series {
	s := f.Series(i)
	return client.Series{Name: s.Name, Labels: maps.Collect(series.Labels(s.Device))}
}

func seriesIndex(f *fleet.Fleet, s client.Series) (int, bool) {
	return f.Index(series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)})
}
