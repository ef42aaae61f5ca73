package socket

import (
	"slices"
	"testing"
)

func FuzzRecordsAreFollowedInAnyPieces(f *testing.F) {
	f.Add([]byte{23, 3, 3, 0, 0, 23, 3, 3, 0, 2, 1, 2, 23, 3, 3, 1, 0, 7}, uint8(2))
	f.Fuzz(func(t *testing.T, stream []byte, size uint8) {
		var r records
		for piece := range slices.Chunk(stream, int(size)+1) {
			r.follow(piece)
		}
		for len(stream) >= recordHeaderBytes {
			whole := recordHeaderBytes + int(stream[3])<<8 + int(stream[4])
			if whole > len(stream) {
				break
			}
			stream = stream[whole:]
		}
		if r.partial != len(stream) {
			t.Errorf("%d bytes of a record have come, want %d", r.partial, len(stream))
		}
	})
}
