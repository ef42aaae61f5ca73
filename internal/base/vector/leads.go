package vector

import "math"

// Lead is a point's place beside a line whose slope is in doubt.
type Lead struct {
	Line
	Since, Offset float64 // the point's time from the line's, and how far above the line it lies
	Doubt, Margin float64 // of the slope, and for roundings
}

// Rivals returns how many of some points lemma 2 of docs/internals/error-bound.md does not prove nearer than the Lead's. That
// point is its own rival. The times rise, and none may differ from the line's by 2^63 or more.
func (l *Lead) Rivals(t []int64, v []float64) (rivals int) {
	v = v[:len(t)]
	if tier != Portable && len(t) >= 4 && max(l.T-t[0], t[len(t)-1]-l.T) < longestAVX2 {
		return rivalsAsm(l, &t[0], &v[0], len(t))
	}
	side := math.Copysign(1, l.Offset)
	for i := range t {
		// The conversions are as in Guesses.
		since := float64(t[i] - l.T)
		offset := float64(v[i]*Scale) - l.V - float64(l.Slope*since)
		above := side*(l.Offset-offset) > float64(l.Doubt*math.Abs(l.Since-since))+l.Margin
		below := side*(l.Offset+offset) > float64(l.Doubt*math.Abs(l.Since+since))+l.Margin
		if !above || !below {
			rivals++
		}
	}
	return rivals
}
