package slice

// CountsSteadily reports whether the heads of the leaves show that the values [i, j) of a run are whole numbers that
// rise by the same step.
func (f *FieldRing) CountsSteadily(i, j int) bool {
	first := i / LeafLen
	base, step := f.At(first).base, f.At(first).step
	for leaf := first; leaf*LeafLen < j; leaf++ {
		v := f.At(leaf)
		if v.fields != &noFields || v.mode != modeDecimal || v.step != step || v.base != base {
			return false
		}
		base += step * LeafLen
	}
	return true
}
