// Package checksum sums up the points of a Parquet export. Parquet's own checksums leave out its footer, which names the labels.
package checksum

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/series"
)

// Key is the sum's name in the file's metadata, and Writer starts the name of the program there.
const Key, Writer = "points_xxh64", "shardline"

// Points is the checksum of some points in their order, however they are split into runs.
type Points struct {
	hash    *xxhash.Digest
	last    series.Series
	scratch []byte
}

// New returns the checksum of no points.
func New() *Points { return &Points{hash: xxhash.New()} }

// Add takes in a run of one series.
func (p *Points) Add(s series.Series, t []int64, v []float64) {
	b := p.scratch[:0]
	if s != p.last && len(t) > 0 {
		b, p.last = fmt.Appendf(b, "%x", s.Name), s
		for name, value := range series.Labels(s.Device) {
			b = fmt.Appendf(b, ",%x=%x", name, value)
		}
	}
	for i := range t {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(t[i])), math.Float64bits(v[i]))
	}
	_, _ = p.hash.Write(b) // it cannot fail
	p.scratch = b
}

// AddTyped is Add for one point of a file that states types. A number has no text, and text no number.
func (p *Points) AddTyped(s series.Series, t int64, v float64, typ, text string) {
	if math.IsNaN(v) {
		v = 0
	}
	p.Add(s, []int64{t}, []float64{v})
	p.scratch = append(binary.AppendUvarint(append(p.scratch[:0], typ...), uint64(len(text))), text...)
	_, _ = p.hash.Write(p.scratch) // it cannot fail
}

func (p *Points) String() string { return fmt.Sprintf("%016x", p.hash.Sum64()) }
