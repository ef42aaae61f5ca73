package vector

// FromDecimals sets dst[i] to integers[i] over a divisor, each rounded as Go does. It undoes Decimals.
func FromDecimals(dst []float64, integers []int64, divisor float64) {
	done := inFours(len(dst))
	if integers = integers[:len(dst)]; done > 0 {
		done = fromDecimalsAsm(&dst[0], &integers[0], done, divisor)
	}
	for i := done; i < len(dst); i++ {
		dst[i] = float64(integers[i]) / divisor
	}
}
