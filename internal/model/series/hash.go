package series

import "github.com/cespare/xxhash/v2"

// Hash is how nodes tell each other of a label in four bytes.
func (l Label) Hash() uint32 {
	return uint32(xxhash.Sum64String(l.Name)*31 + xxhash.Sum64String(l.Value))
}
