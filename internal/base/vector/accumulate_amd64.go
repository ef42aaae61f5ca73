//go:build !purego

package vector

//go:noescape
func accumulateBlocksAsm(x *int64, n, passes int)
