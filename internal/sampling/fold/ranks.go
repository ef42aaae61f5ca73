package fold

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// percents has the Ops that are a Percentile, but give the least value where that would give none.
var percents = map[Op]float64{"p5": 5, "p10": 10, "p25": 25, "p75": 75, "p90": 90, "p95": 95}

func (op Op) ranks() bool { return op == Median || op == Percentile || percents[op] > 0 }

const (
	keyBytes = 8
	// sortedKeys is how few values are quicker to sort than to count.
	sortedKeys = 512
	bucketBits = 11
)

// bareValues is those of a cell, in no order, as keys that are ordered as the values are. A fleet has too many to copy, so
// those of sheets stay where they are.
type bareValues struct {
	own    []byte
	lists  [][]byte
	sorted []uint64 // those from some rank on
	before int64    // that rank

	// Zeros tie and share a key, so the earliest stands for all.
	hasZero bool
	zero    chart.Point
}

func (b *bareValues) reset() {
	clear(b.lists)
	b.hasZero = false
	b.own, b.lists, b.sorted = b.own[:0], b.lists[:0], b.sorted[:0]
}

func (b *bareValues) add(t []int64, values []float64) {
	if i := slices.Index(values, 0); i >= 0 {
		b.noteZero(chart.Point{T: t[i], V: values[i]})
	}
	for _, v := range values {
		key := math.Float64bits(v + 0) // which makes 0 of -0
		b.own = binary.LittleEndian.AppendUint64(b.own, key^(uint64(int64(key)>>63)|1<<63))
	}
}

func (b *bareValues) noteZero(z chart.Point) {
	if !b.hasZero || z.T < b.zero.T || z.T == b.zero.T && !math.Signbit(z.V) {
		b.hasZero, b.zero = true, z
	}
}

func (b *bareValues) all() [][]byte { return append(b.lists, b.own) }

// nth counts from one. It narrows the range of keys by counting them in buckets, until few are left.
func (b *bareValues) nth(n int64) float64 {
	if n <= b.before || n > b.before+int64(len(b.sorted)) {
		lists, low, high, left := b.all(), uint64(0), uint64(math.MaxUint64), int64(0)
		for _, list := range lists {
			left += int64(len(list) / keyBytes)
		}
		for b.before, b.sorted = 0, b.sorted[:0]; left > sortedKeys; {
			var below int64
			if low, high, below, left = narrow(lists, low, high, n-b.before); low == high {
				return b.valueOf(low)
			}
			b.before += below
		}
		for _, list := range lists {
			for ; len(list) >= keyBytes; list = list[keyBytes:] {
				if key := binary.LittleEndian.Uint64(list); key-low <= high-low {
					b.sorted = append(b.sorted, key)
				}
			}
		}
		if slices.Sort(b.sorted); n > b.before+left {
			return math.NaN()
		}
	}
	return b.valueOf(b.sorted[n-1-b.before])
}

func (b *bareValues) valueOf(key uint64) float64 {
	if key == 1<<63 {
		return b.zero.V
	}
	return math.Float64frombits(key ^ (uint64(int64(^key)>>63) | 1<<63))
}

// narrow returns the bucket of [low, high] that has the nth of the keys there, and how many are below it and in it.
func narrow(lists [][]byte, low, high uint64, n int64) (from, to uint64, below, inside int64) {
	var counts [1 << bucketBits]int32
	shift, least, most := max(bits.Len64(high-low)-bucketBits, 0), high, low
	for _, list := range lists {
		for ; len(list) >= keyBytes; list = list[keyBytes:] {
			if key := binary.LittleEndian.Uint64(list); key-low <= high-low {
				counts[(key-low)>>shift]++
				least, most = min(least, key), max(most, key)
			}
		}
	}
	bucket := 0
	for ; bucket < len(counts)-1 && below+int64(counts[bucket]) < n; bucket++ {
		below += int64(counts[bucket])
	}
	from = low + uint64(bucket)<<shift
	return max(from, least), from + min(1<<shift-1, most-from), below, int64(counts[bucket])
}
