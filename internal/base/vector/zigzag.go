package vector

// Zigzag maps 0, -1, 1, -2 and so on to 0, 1, 2, 3, so that a number near zero has few bits.
func Zigzag(x int64) uint64 { return uint64(x<<1 ^ x>>63) }

// Unzigzag undoes Zigzag.
func Unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }
