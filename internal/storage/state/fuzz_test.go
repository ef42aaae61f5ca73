package state

import (
	"bytes"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

func FuzzEntry(f *testing.F) {
	for _, e := range []Entry{
		&Write{}, &Begin{}, &Seal{}, &Bulk{}, &Compact{}, &Tidy{}, &Expire{}, &Retain{}, &Delete{}, &Adopt{}, &Move{}, &Forget{},
		&Audit{}, &Compare{}, &Claim{}, &Fence{}, &Split{}, &Wean{}, &Bar{}, &Shelve{}, &Vet{}, &Copy{}, &ShareBars{}, &AgeBars{},
	} {
		data := Encode(e, nil)
		f.Add(data[0], data[1:])
	}
	f.Fuzz(func(t *testing.T, kind byte, fields []byte) {
		// Generated code allocates whatever a list's length asks for. In the log, a checksum covers lengths.
		if _, err := msgp.Skip(fields); err != nil {
			return
		}
		e, rest, err := decodeEntry(append([]byte{kind}, fields...))
		if err != nil {
			return
		}
		want := Encode(e, rest)
		again, rest, err := decodeEntry(want)
		if err != nil || want[0] != kind || !bytes.Equal(Encode(again, rest), want) {
			t.Fatalf("%+v is read back as %+v, %v", e, again, err)
		}
	})
}
