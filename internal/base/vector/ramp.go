package vector

// MaxResidual keeps the areas of a Walk over residuals below 2^42.
const MaxResidual = 1 << 17

// Ramp is evenly spaced points on a line. Point i is at time T + Step*i, and its value times Scale, a
// power of two, is V + Slope*i.
type Ramp struct {
	T, Step  int64
	V, Slope int64
	Scale    float64
}

// Residuals writes to dst how far each value times Scale lies above the ramp, and returns how many it
// wrote. It stops at the first point whose time is off the ramp, or whose residual is not a whole number
// within MaxResidual of zero.
func (r *Ramp) Residuals(dst []float64, t []int64, v []float64) int {
	dst, v = dst[:len(t)], v[:len(t)]
	if tier == AVX512 && len(t) > 1 {
		return residualsAsm(r, &dst[0], &t[0], &v[0], len(t))
	}
	at, step, line, slope, scale := r.T, r.Step, r.V, r.Slope, r.Scale
	for i, x := range v {
		scaled := x * scale
		whole := int64(scaled) // anything at all if out of range, but then the next line fails
		if t[i] != at || float64(whole) != scaled || uint64(whole+1<<62) >= 1<<63 || uint64(whole-line+MaxResidual) > 2*MaxResidual {
			return i
		}
		dst[i], at, line = float64(whole-line), at+step, line+slope
	}
	return len(t)
}
