//go:build !amd64 || purego

package lineproto

var vectorized = false

func scanLines(*scanner) { panic("unreachable") }
