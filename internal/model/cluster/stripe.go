package cluster

//msgp:ignore Extent

// Stripe is a third of a span's finished slices, which in a cluster with cells has its third copy in a cell of its own. Zero is none.
type Stripe uint8

// Stripes is how many a span has: one for each of its own holders.
const Stripes = Copies

const (
	// StripeSeries is how many series in a row have one stripe. It is a power of two, as merges end their files at those.
	StripeSeries = 64
	// LeastSparseSpan is the shortest span whose slices have too many series for that. All of it has one stripe.
	LeastSparseSpan = SpanStep * SpanStep
)

// Extent is the times and the series within which a slice's points lie.
type Extent struct {
	First, Last             int64
	FirstSeries, LastSeries uint32
}

// StripeAt returns the stripe of a file that is listed under a window. Changing this function would move many files.
//
// Two slices of one span that share a series never have different stripes. One that will soon be merged again has none:
// it lacks its tiers, or has at most a third of a window, as the layers of the present do.
func (r *FileRef) StripeAt(window int64, e Extent, sliceNanos int64) Stripe {
	if r.ID.Kind() != SliceFile || r.Stage != Finished || uint64(e.Last-e.First) <= uint64(sliceNanos/3) {
		return 0
	}
	length := max(r.Windows(), SpanStep)
	turn := SpanAround(window, length).First / length
	if length < LeastSparseSpan {
		if e.FirstSeries/StripeSeries != e.LastSeries/StripeSeries {
			return 0
		}
		turn += int64(e.FirstSeries / StripeSeries)
	}
	return 1 + Stripe((turn%Stripes+Stripes)%Stripes)
}
