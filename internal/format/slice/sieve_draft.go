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
	Candidates []int32 // ascending, and at most MaxGroupCandidates in a group
	// Links is empty, or has the link from each candidate to the next. The last has one only if it is the last point.
	Links   []LinkKind
	Details []DetailDraft
}

// Slopes is a range of slopes, as SlopesAround gives it.
type Slopes struct{ Low, High float32 }

// SlopesAround returns a range that can be stored and is about as wide or wider. Each end has 16 bits.
func SlopesAround(low, high float64) Slopes {
	up := func(x float64) float32 {
		bits := math.Float32bits(float32(x))
		if x > 0 {
			bits += math.MaxUint16
		}
		return math.Float32frombits(bits &^ math.MaxUint16)
	}
	return Slopes{-up(-low), up(high)}
}

// ListedBytes is about what a detail takes in its page's list.
const ListedBytes = 2

// DetailDraft is a detail of a block that has a candidate. Drafts are in order of block and kind.
type DetailDraft struct {
	Block     int
	Kind      DetailKind
	Candidate int32   // the block's first
	Points    []int32 // ascending, and at most MaxDetail
	Worth     int     // it is left out if it would take more bytes
}

// SieveWriter encodes one sieve of a run, page by page.
type SieveWriter struct {
	Sieve
	// Lead is how many of the run's first points are copied after the sieve, along with the rest of the tier. That
	// lets a sieve that does not lie beside them come in one read with them too.
	Lead int

	key         runKey
	version     int // of the file
	data, table []byte
	pages       int

	encoder encoder
	sums    running
	offsets offsets
	t       []int64 // with v, some of a page's points
	v       []float64
	steps   detailSteps

	keys, ends []int64
	details    []byte
}

// NewSieveWriter starts a sieve of the run.
func (r *Run) NewSieveWriter(s Sieve) *SieveWriter {
	return &SieveWriter{Sieve: s, key: r.key, version: r.file.version}
}

// Size returns the bytes written so far.
func (w *SieveWriter) Size() int { return len(w.data) + len(w.table) }

// AddPage writes the next page.
func (w *SieveWriter) AddPage(d *SieveDraft) {
	start, blockLen := len(w.data), 1<<w.BlockBits
	blocks := (len(d.T)-1)/blockLen + 1
	step := int64(1)
	if len(d.T) > 1 {
		_, steps := vector.Spreads(d.T)
		step = steps.Low
		if steps.High > step {
			step = 0
		}
	}
	even := step != 0
	// The sums count from a value that is not a sentinel.
	base := median([]float64{d.V[0], d.V[len(d.V)/4], d.V[len(d.V)/2], d.V[len(d.V)*3/4], d.V[len(d.V)-1]})
	b := le.AppendUint64(le.AppendUint64(le.AppendUint64(w.data, uint64(d.T[0])), uint64(d.Next)), uint64(step))
	count := uint16(len(d.Candidates))
	if len(d.Links) > 0 {
		count |= flagLinks
	}
	b = le.AppendUint16(appendFloat(b, base), count)
	for _, s := range d.Slopes {
		b = le.AppendUint32(b, math.Float32bits(s.Low)>>16|math.Float32bits(s.High)&^math.MaxUint16)
	}
	var level [PageBlocks / 8]byte // a bit for each block whose values all equal the one before the block
	levelBytes := 0
	w.offsets.reset(len(d.V), blockLen)
	for k := range blocks {
		i, j := k*blockLen, min(len(d.V), (k+1)*blockLen)
		if w.offsets.add(d.V[i:j], vector.Scale, base*vector.Scale) && len(d.Links) == 0 && isLevel(d.V[max(0, i-1):j]) {
			levelBytes, level[k/8] = 1+k/8, level[k/8]|1<<(k%8)
		}
	}
	b = append(append(b, byte(levelBytes)), level[:levelBytes]...)
	w.sums.fit(&w.offsets, w.fineness(0, false))
	b = w.sums.append(b, &w.encoder, blocks)
	if !even {
		b = w.appendUnevenTimes(b, d, blocks)
	}
	if w.Arcs {
		b = w.appendArcs(b, d, float64(base*vector.Scale))
	}
	b = w.appendCandidates(w.appendDetails(b, d, step), d, even)
	w.table = le.AppendUint64(le.AppendUint32(w.table, uint32(start)), uint64(d.T[0]))
	w.data = appendChecksum(b, start, w.seed(w.key, w.pages))
	w.pages++
}

func (w *SieveWriter) fineness(least float64, straight bool) fineness {
	if w.Arcs { // a smooth curve's pick turns on the exact slope, and its sums follow their parabolas closely
		return fineness{least / 256, 2048, straight}
	}
	return fineness{least, 32, straight}
}

func isLevel(v []float64) bool {
	low, high := vector.Extremes(v)
	return low == high
}

// median sorts x. It is zero for no numbers.
func median(x []float64) float64 {
	slices.Sort(x)
	if len(x) == 0 {
		return 0
	}
	return x[len(x)/2]
}

// places is 0, 1, 2 and so on, for each point of a block.
var places = func() (all [1 << MaxBlockBits]float64) {
	for i := range all {
		all[i] = float64(i)
	}
	return all
}()

func (w *SieveWriter) appendUnevenTimes(b []byte, d *SieveDraft, blocks int) []byte {
	blockLen, o := 1<<w.BlockBits, &w.offsets
	var firsts, warps [PageBlocks]int64
	o.reset(len(d.T), blockLen)
	for k := range blocks {
		count, next := d.block(k*blockLen, blockLen)
		t, x := d.T[k*blockLen:][:count], o.block(k)
		vector.Elapsed(x, t, t[0])
		warp, _ := vector.Heights(x, places[:], paceOf(count, t[0], next), 0)
		firsts[k], warps[k] = t[0], int64(max(-warp.Low, warp.High)+0.001)
		o.add(x, 1, float64(d.T[0]-t[0]))
	}
	w.sums.fit(o, w.fineness(o.x[len(o.x)-1]/float64(4*blocks), w.version >= Version4))
	b = w.sums.append(b, &w.encoder, blocks)
	return w.encoder.appendIntegers(w.encoder.appendIntegers(b, firsts[:blocks]), warps[:blocks])
}

// block returns the length of the block that begins with a point, and the time that follows it.
func (d *SieveDraft) block(first, blockLen int) (count int, next int64) {
	if first+blockLen < len(d.T) {
		return blockLen, d.T[first+blockLen]
	}
	return len(d.T) - first, d.Next
}

// guessPlace returns the index in a block that a time from its start suggests.
func guessPlace(since int64, pace float64) int { return int(float64(float64(since)*pace) + 0.5) }

// paceOf returns a block's points per nanosecond.
func paceOf(count int, first, next int64) float64 {
	return float64(count) / float64(max(next-first, 1))
}

// detailCode chooses the code of a page's details.
func (w *SieveWriter) detailCode(d *SieveDraft, step int64) (code detailCode) {
	const tried = 64 // details are enough to choose the orders
	t, v := w.t[:0], w.v[:0]
	for k := range d.Details {
		detail := &d.Details[k]
		start := d.startOf(detail, w.BlockBits)
		t, v = append(t, start.t), append(v, start.v)
		for _, i := range detail.Points {
			if step == 0 {
				t = append(t, d.T[i])
			}
			if d.V[i] != v[len(v)-1] { // the sign is always kept
				v = append(v, d.V[i])
			}
		}
	}
	code.fit(d.T, d.V, t, v, 1<<w.BlockBits, step)
	w.t, w.v = t, v
	var usual [streams]lengths
	for k := 0; k < len(d.Details); k += len(d.Details)/tried | 1 {
		if detail := &d.Details[k]; len(detail.Points) > 0 && len(detail.Points) <= 2*shortDetail {
			for s, steps := range code.stepsOf(&w.steps, d.startOf(detail, w.BlockBits), d.T, d.V, detail.Points).streams() {
				usual[s].add(steps)
			}
		}
	}
	for s := range usual {
		code.orders[s] = uint8(max(usual[s].best(), 0))
	}
	return code
}

func (d *SieveDraft) startOf(detail *DetailDraft, blockBits uint8) blockStart {
	first := int32(detail.Block << blockBits)
	return blockStart{first, d.T[first], d.V[detail.Candidate]}
}

func (w *SieveWriter) appendDetails(b []byte, d *SieveDraft, step int64) []byte {
	code := w.detailCode(d, step)
	keys, ends, data := w.keys[:0], w.ends[:0], w.details[:0]
	defer func() { w.keys, w.ends, w.details = keys, ends, data }()
	for k := range d.Details {
		detail, more := &d.Details[k], data
		if len(detail.Points) > 0 {
			if code.likelySize(d.V, detail.Points)+ListedBytes > detail.Worth {
				continue
			}
			more = code.appendDetail(data, code.stepsOf(&w.steps, d.startOf(detail, w.BlockBits), d.T, d.V, detail.Points))
		}
		if len(more)-len(data)+ListedBytes <= detail.Worth {
			data = more
			keys, ends = append(keys, int64(detail.Block*detailKinds+int(detail.Kind))), append(ends, int64(len(data)))
		}
	}
	b = le.AppendUint16(b, uint16(len(keys)))
	if len(keys) == 0 {
		return b
	}
	return append(w.encoder.appendIntegers(w.encoder.appendIntegers(code.append(b), keys), ends), data...)
}

func (w *SieveWriter) appendCandidates(b []byte, d *SieveDraft, even bool) []byte {
	n, blockLen := len(d.Candidates), 1<<w.BlockBits
	if n == 0 {
		return b
	}
	t, v, places := make([]int64, n), make([]float64, n), make([]int64, n)
	for k, i := range d.Candidates {
		first := int(i) &^ (blockLen - 1)
		count, next := d.block(first, blockLen)
		t[k], v[k] = d.T[i], d.V[i]
		places[k] = int64(int(i) - first - guessPlace(t[k]-d.T[first], paceOf(count, d.T[first], next)))
	}
	if len(d.Links) > 0 {
		links := make([]int64, n)
		for k, kind := range d.Links {
			links[k] = int64(kind)
		}
		b = w.encoder.appendIntegers(b, links)
	}
	if !even {
		b = w.encoder.appendIntegers(b, places)
	}
	return w.encoder.appendPoints(b, t, v)
}

// finish returns the pages and their table.
func (w *SieveWriter) finish() []byte {
	return le.AppendUint32(slices.Concat(w.data, w.table), uint32(len(w.data)))
}
