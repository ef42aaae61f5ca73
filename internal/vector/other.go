//go:build !amd64 || purego

package vector

func bestTier() Tier { return Portable }

// Prefetch starts loading b into the processor's cache. It never faults.
func Prefetch([]byte) {}

func unpackAsm(dst []int64, src []byte, p *Packing)               { unpackGo(dst, src, p) }
func decimalsAsm(v []float64, digits int)                         { decimalsGo(v, digits) }
func momentsAsm(t []int64, v []float64) (int64, float64, float64) { return momentsGo(t, v) }
func extremesAsm(v []float64) (low, high int)                     { return extremesGo(v) }

func (f *Farthest) findAsm(t []int64, v []float64, l *Line, margin float64) float64 {
	return f.findGo(t, v, l, margin)
}
