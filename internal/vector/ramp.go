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

// Residual returns how far a point's value times Scale lies above the ramp's point i. That counts only if
// the times are the same, and it is a whole number no larger than MaxResidual.
func (r *Ramp) Residual(i, t int64, v float64) (residual float64, ok bool) {
	scaled := v * r.Scale
	whole := int64(scaled)
	rest := whole - (r.V + r.Slope*i)
	return float64(rest), t == r.T+r.Step*i && scaled < 0x1p62 && scaled > -0x1p62 &&
		float64(whole) == scaled && uint64(rest+MaxResidual) <= 2*MaxResidual
}

// Residuals writes to dst the residuals of the first points, for as long as they count, and returns how
// many did.
func (r *Ramp) Residuals(dst []float64, t []int64, v []float64) int {
	dst, v = dst[:len(t)], v[:len(t)]
	if tier == AVX512 && len(t) > 0 {
		return residualsAsm(r, &dst[0], &t[0], &v[0], len(t))
	}
	for i := range t {
		var ok bool
		if dst[i], ok = r.Residual(int64(i), t[i], v[i]); !ok {
			return i
		}
	}
	return len(t)
}
