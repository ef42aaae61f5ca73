package slice

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// SieveDraft is what a page of a sieve is to hold. Indexes count from the page's first point.
type SieveDraft struct {
	T    []int64 // with V, all the page's points
	V    []float64
	Next int64 // the time of the point after them, or of the run's last
	// Slopes has a range for each GroupBlocks blocks, in value per nanosecond. Low above High serves no slope.
	Slopes     []Slopes
	Candidates []int32 // ascending, and at most MaxPageCandidates
	Details    []DetailDraft
}

// Slopes is a range of slopes.
type Slopes struct{ Low, High float32 }

// DetailDraft is a detail of a block that has a candidate. Drafts are in order of block and kind.
type DetailDraft struct {
	Block  int
	Kind   DetailKind
	Points []int32 // ascending, and at most MaxDetail
	Worth  int     // it is left out if it would take more bytes
}

// SieveWriter encodes one sieve of a run, page by page.
type SieveWriter struct {
	Sieve
	id          uint32
	data, table []byte
	pages       int

	encoder encoder
	sums    running
	x       []float64
}

// NewSieveWriter starts a sieve of the run.
func (r *Run) NewSieveWriter(s Sieve) *SieveWriter { return &SieveWriter{Sieve: s, id: r.id} }

// Size returns the bytes written so far.
func (w *SieveWriter) Size() int { return len(w.data) + len(w.table) }

// AddPage writes the next page.
func (w *SieveWriter) AddPage(d *SieveDraft) {
	start, blockLen := len(w.data), 1<<w.BlockBits
	blocks := (len(d.T)-1)/blockLen + 1
	step, even := evenStep(d.T)
	if step = max(step, 1); !even {
		step = 0
	}
	// The sums count from a value that is not a sentinel.
	base := median([]float64{d.V[0], d.V[len(d.V)/4], d.V[len(d.V)/2], d.V[len(d.V)*3/4], d.V[len(d.V)-1]})
	b := le.AppendUint64(le.AppendUint64(le.AppendUint64(w.data, uint64(d.T[0])), uint64(d.Next)), uint64(step))
	b = le.AppendUint16(appendFloat(b, base), uint16(len(d.Candidates)))
	for _, s := range d.Slopes {
		b = le.AppendUint32(le.AppendUint32(b, math.Float32bits(s.Low)), math.Float32bits(s.High))
	}
	b = append(b, levelBlocks(d.V, blockLen)...)
	w.x = slices.Grow(w.x[:0], len(d.V))[:len(d.V)]
	for i, v := range d.V {
		w.x[i] = float64(v*vector.Scale) - float64(base*vector.Scale)
	}
	w.sums.fit(w.x, blockLen, 0)
	b = w.sums.append(b, &w.encoder, blocks)
	if !even {
		b = w.appendUnevenTimes(b, d, blocks)
	}
	b = w.appendCandidates(w.appendDetails(b, d), d, blocks, even)
	w.table = le.AppendUint64(le.AppendUint32(w.table, uint32(start)), uint64(d.T[0]))
	w.data = seal(b, start, w.seed(w.id, w.pages))
	w.pages++
}

// levelBlocks returns its own length, and a bit for each block whose values all equal the one before the block.
func levelBlocks(v []float64, blockLen int) []byte {
	var level [1 + PageBlocks/8]byte
	for b := 0; b*blockLen < len(v); b++ {
		if low, high := vector.Extremes(v[max(0, b*blockLen-1):min(len(v), (b+1)*blockLen)]); low == high {
			level[0], level[1+b/8] = byte(1+b/8), level[1+b/8]|1<<(b%8)
		}
	}
	return level[:1+level[0]]
}

func (w *SieveWriter) appendUnevenTimes(b []byte, d *SieveDraft, blocks int) []byte {
	blockLen := 1 << w.BlockBits
	var firsts, warps [PageBlocks]int64
	for k := range blocks {
		t, next := d.T[k*blockLen:], d.Next
		if len(t) > blockLen {
			t, next = t[:blockLen], t[blockLen]
		}
		pace, warp := paceOf(len(t), t[0], next), uint64(0)
		for i, at := range t {
			warp = max(warp, math.Float64bits(math.Abs(float64(float64(at-t[0])*pace)-float64(i))))
		}
		firsts[k], warps[k] = t[0], int64(math.Float64frombits(warp)+0.001)
	}
	for i, t := range d.T {
		w.x[i] = float64(t - d.T[0])
	}
	w.sums.fit(w.x, blockLen, w.x[len(w.x)-1]/float64(4*blocks))
	b = w.sums.append(b, &w.encoder, blocks)
	return w.encoder.appendIntegers(w.encoder.appendIntegers(b, firsts[:blocks]), warps[:blocks])
}

// paceOf returns a block's points per nanosecond.
func paceOf(count int, first, next int64) float64 {
	return float64(count) / float64(max(next-first, 1))
}

func (w *SieveWriter) appendDetails(b []byte, d *SieveDraft) []byte {
	const listed = 2 // about the bytes of a detail's key and end
	var code detailCode
	var keys, ends []int64
	var data []byte
	code.fit(d.T, d.V, 1<<w.BlockBits)
	for _, detail := range d.Details {
		first := int32(detail.Block << w.BlockBits)
		k, _ := slices.BinarySearch(d.Candidates, first)
		more := code.appendDetail(data, blockStart{first, d.T[first], d.V[d.Candidates[k]]}, d.T, d.V, detail.Points)
		if len(more)-len(data)+listed <= detail.Worth {
			data = more
			keys, ends = append(keys, int64(detail.Block*detailKinds+int(detail.Kind))), append(ends, int64(len(data)))
		}
	}
	if b = le.AppendUint16(b, uint16(len(keys))); len(keys) == 0 {
		return b
	}
	return append(w.encoder.appendIntegers(w.encoder.appendIntegers(code.append(b), keys), ends), data...)
}

func (w *SieveWriter) appendCandidates(b []byte, d *SieveDraft, blocks int, even bool) []byte {
	n := len(d.Candidates)
	if n == 0 {
		return b
	}
	t, v, places := make([]int64, n), make([]float64, n), make([]int64, n)
	var ends [PageBlocks]int64
	for k, i := range d.Candidates {
		t[k], v[k], places[k] = d.T[i], d.V[i], int64(i)&(1<<w.BlockBits-1)
		ends[i>>w.BlockBits]++
	}
	for k := 1; k < blocks; k++ {
		ends[k] += ends[k-1]
	}
	if b = w.encoder.appendIntegers(b, ends[:blocks]); !even {
		b = w.encoder.appendIntegers(b, places)
	}
	return w.encoder.appendPoints(b, t, v)
}

// finish returns the pages and their table.
func (w *SieveWriter) finish() []byte {
	return le.AppendUint32(slices.Concat(w.data, w.table), uint32(len(w.data)))
}
