//go:build !amd64 || purego

package vector

func timesTextAsm([]byte, []int64) (numbers, bytes int)    { return 0, 0 }
func valuesTextAsm([]byte, []float64) (numbers, bytes int) { return 0, 0 }
