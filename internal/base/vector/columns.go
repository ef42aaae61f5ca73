package vector

import "math"

// These loops are for formulas. Each row of floats is one operation, so every tier gives the same bits. For those, dst may be a.

// inFours returns how many of n rows the vector instructions take.
func inFours(n int) int {
	if tier == Portable {
		return 0
	}
	return n &^ 3
}

// Add sets dst[i] to a[i] + b[i].
func Add(dst, a, b []float64) {
	n := inFours(len(dst))
	if a, b = a[:len(dst)], b[:len(dst)]; n > 0 {
		addAsm(&dst[0], &a[0], &b[0], n)
	}
	for i := n; i < len(dst); i++ {
		dst[i] = a[i] + b[i]
	}
}

// Subtract sets dst[i] to a[i] - b[i].
func Subtract(dst, a, b []float64) {
	n := inFours(len(dst))
	if a, b = a[:len(dst)], b[:len(dst)]; n > 0 {
		subtractAsm(&dst[0], &a[0], &b[0], n)
	}
	for i := n; i < len(dst); i++ {
		dst[i] = a[i] - b[i]
	}
}

// Multiply sets dst[i] to a[i] * b[i].
func Multiply(dst, a, b []float64) {
	n := inFours(len(dst))
	if a, b = a[:len(dst)], b[:len(dst)]; n > 0 {
		multiplyAsm(&dst[0], &a[0], &b[0], n)
	}
	for i := n; i < len(dst); i++ {
		dst[i] = a[i] * b[i]
	}
}

// Order sets dst[i] to one of the results: for a[i] and b[i] being unordered, or a[i] less, greater or equal.
func Order(dst, a, b []float64, results *[4]float64) {
	n := inFours(len(dst))
	if a, b = a[:len(dst)], b[:len(dst)]; n > 0 {
		orderAsm(&dst[0], &a[0], &b[0], n, results)
	}
	for i := n; i < len(dst); i++ {
		var k uint8
		if a[i] <= b[i] {
			k = 1
		}
		if a[i] >= b[i] {
			k += 2
		}
		dst[i] = results[k]
	}
}

// Leading returns how many of the first rows pass, or if passing is false how many fail. A row passes if its value is finite, and its
// truth is neither zero nor NaN.
func Leading(values, truth []float64, passing bool) (n int) {
	if truth = truth[:len(values)]; inFours(len(values)) > 0 {
		mask := 0
		if passing {
			mask = 0b1111
		}
		n = leadingAsm(&values[0], &truth[0], inFours(len(values)), mask)
	}
	for n < len(values) && Passes(values[n], truth[n]) == passing {
		n++
	}
	return n
}

// Passes is the test of Leading.
func Passes(value, truth float64) bool {
	const infinity = 0x7ff << 53 // without the sign
	return math.Float64bits(value)<<1 < infinity && math.Float64bits(truth)<<1-1 < infinity
}

// Alternating returns for how many of the first i it holds that a[i] < b[i] < a[i+1].
func Alternating(a, b []int64) (n int) {
	most := max(0, min(len(a)-1, len(b)))
	if inFours(most) > 0 {
		n = alternatingAsm(&a[0], &b[0], inFours(most))
	}
	for n < most && a[n] < b[n] && b[n] < a[n+1] {
		n++
	}
	return n
}

// Interleave sets dst[2*i] to a[i], and dst[2*i+1] to b[i].
func Interleave(dst, a, b []int64) {
	n := inFours(len(a))
	if dst, b = dst[:2*len(a)], b[:len(a)]; n > 0 {
		interleaveAsm(&dst[0], &a[0], &b[0], n)
	}
	for i := n; i < len(a); i++ {
		dst[2*i], dst[2*i+1] = a[i], b[i]
	}
}
