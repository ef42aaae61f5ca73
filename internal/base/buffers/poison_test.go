//go:build checked

package buffers

import (
	"bytes"
	"testing"
)

func TestBuffersThatAreGivenBackAreSpoilt(t *testing.T) {
	for _, b := range [][]byte{Get(5000)[:10], make([]byte, 77)} { // the second suits no class
		whole := b[:cap(b)]
		clear(whole)
		Put(b)
		if bytes.IndexByte(whole, 0) >= 0 {
			t.Errorf("a buffer of %d bytes still has some of its contents", cap(b))
		}
	}
}
