//go:build !purego

package vector

func accumulateBlocksAsm(x *int64, n, passes int) {
	if tier == AVX512 {
		accumulateBlocks512(x, n, passes)
	} else {
		accumulateBlocks256(x, n, passes)
	}
}

//go:noescape
func accumulateBlocks512(x *int64, n, passes int)

//go:noescape
func accumulateBlocks256(x *int64, n, passes int)
