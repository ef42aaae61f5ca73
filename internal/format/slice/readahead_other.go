//go:build !linux && !darwin

package slice

func readAhead([]byte, int, int) {}
