package lineproto

import (
	"bytes"
	"encoding/binary"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// nameCache turns field keys into names. It keeps the keys of earlier requests too, as a fleet's are all the same.
// Sensors with their own clocks come in any order, so a look-up has no branch that depends on a short key.
type nameCache struct {
	slots   *[1 << nameSlotBits]knownName // each has the last key with its hash, if that needed no unescaping
	request uint32
	text    []byte
}

const nameSlotBits, startBytes = 9, 32

type knownName struct {
	start   [startBytes / 8]uint64 // of the key and its '=', filled up with zeros
	name    []byte
	id      batch.NameID
	request uint32 // for which id holds
}

// startMasks has, for each length, the bits of a start that are in use.
var startMasks = func() (masks [startBytes + 1][startBytes / 8]uint64) {
	for n := range masks {
		for i := range n {
			masks[n][i/8] |= 0xff << (i % 8 * 8)
		}
	}
	return masks
}()

func (c *nameCache) reset() {
	c.request++
	if c.slots == nil || c.request == 0 {
		c.slots, c.request = new([1 << nameSlotBits]knownName), 1
	}
}

// read returns the name at the start of text, and its length with the '='. The length is zero if there is no key.
func (c *nameCache) read(b *batch.Builder, text []byte) (batch.NameID, int, error) {
	n := bytes.IndexByte(text, '=') + 1
	if n <= 1 {
		return 0, 0, errField
	}
	start, mask := window(text), &startMasks[min(n, startBytes)]
	w0, w1 := binary.LittleEndian.Uint64(start[0:])&mask[0], binary.LittleEndian.Uint64(start[8:])&mask[1]
	w2, w3 := binary.LittleEndian.Uint64(start[16:])&mask[2], binary.LittleEndian.Uint64(start[24:])&mask[3]
	hash := w0*0x9e3779b97f4a7c15 + w1*0xc2b2ae3d27d4eb4f + w2*0x165667b19e3779f9 + w3*0xd6e8feb86659fd93
	if n > startBytes {
		hash += binary.LittleEndian.Uint64(text[n-8:]) * 0xff51afd7ed558ccd
	}
	k := &c.slots[(hash^hash>>32)*0x9e3779b97f4a7c15>>(64-nameSlotBits)]
	if (k.start[0]^w0)|(k.start[1]^w1)|(k.start[2]^w2)|(k.start[3]^w3) != 0 || n > startBytes && !bytes.Equal(k.name, text[:n-1]) {
		return c.learn(b, text, k, [...]uint64{w0, w1, w2, w3})
	}
	if k.request != c.request {
		k.id, k.request = b.Name(text[:n-1]), c.request
	}
	return k.id, n, nil
}

// learn reads any key, and keeps it in k if it can.
func (c *nameCache) learn(b *batch.Builder, text []byte, k *knownName, start [startBytes / 8]uint64) (batch.NameID, int, error) {
	var n int
	c.text, n = token(c.text[:0], text, 0, keyStops, nameEscapes)
	if n == 0 || n == len(text) || text[n] != '=' {
		return 0, 0, errField
	}
	if err := series.CheckName(c.text); err != nil {
		return 0, n + 1, err
	}
	id := b.Name(c.text)
	if len(c.text) == n {
		*k = knownName{start, k.name[:0], id, c.request}
		if n >= startBytes {
			k.name = append(k.name, c.text...)
		}
	}
	return id, n + 1, nil
}

// window returns the start of text, and then any bytes.
func window(text []byte) *[startBytes]byte {
	if cap(text) < startBytes {
		text = append(make([]byte, 0, startBytes), text...)
	}
	return (*[startBytes]byte)(text[:startBytes])
}
