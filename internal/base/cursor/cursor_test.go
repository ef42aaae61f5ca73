package cursor

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
)

// FuzzReads makes the same reads from a cursor and from the standard library's reader.
func FuzzReads(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5}, []byte("\x07eight by\xac\x02\x05\x03abc"), 3)
	f.Add([]byte{4, 0}, []byte{4, 1}, 3)
	f.Add([]byte{5, 0}, []byte{1}, -1)
	f.Add([]byte{1, 0}, []byte("seven b"), 0)
	f.Add([]byte{2, 0}, append(bytes.Repeat([]byte{0xff}, 9), 2, 1), 0)
	f.Fuzz(func(t *testing.T, reads, data []byte, n int) {
		c, plain, failed := At(data), bytes.NewReader(data), false
		for i, read := range reads {
			var got, want uint64
			var err error
			switch read % 6 {
			case 0:
				var b byte
				b, err = plain.ReadByte()
				got, want = uint64(c.Byte()), uint64(b)
			case 1:
				got, err = c.Uint64(), binary.Read(plain, binary.LittleEndian, &want)
			case 2:
				got = c.Uvarint()
				want, err = binary.ReadUvarint(plain)
			case 3:
				var x int64
				x, err = binary.ReadVarint(plain)
				got, want = uint64(c.Varint()), uint64(x)
			case 4:
				got = c.UpTo(uint64(n))
				want, err = binary.ReadUvarint(plain)
				failed = failed || want > uint64(n)
			case 5:
				var copied int64
				copied, err = io.CopyN(io.Discard, plain, int64(n))
				got, want, failed = uint64(len(c.Take(n))), uint64(copied), failed || n < 0
			}
			if failed = failed || err != nil; failed {
				want = 0
				plain.Reset(nil)
			}
			if got != want || c.Bad != failed || len(c.Rest) != plain.Len() || c.Whole() != (!failed && plain.Len() == 0) {
				t.Fatalf("read %d gave %d and left %+v, want %d, %d bytes and failed=%v", i, got, c, want, plain.Len(), failed)
			}
		}
	})
}
