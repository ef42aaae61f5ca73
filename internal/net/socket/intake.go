package socket

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"

	"github.com/shardline/shardline/internal/base/buffers"
)

const (
	// lentBytes hold two whole records, so most posts take one read.
	lentBytes = 40 << 10
	// keptBytes are what a connection's small requests need.
	keptBytes = 4 << 10
)

// intake is where a TLS connection has the records that it has read. After one of full size that is 28 KB, or four
// times all else that a parked connection holds. crypto/tls never lets go of it, and has no call that would.
//
// So this reaches into a tls.Conn. If Go changes those fields it does nothing, and TestIdleTLSConnectionsKeepNoRecords fails.
// Only the connection's reader may use it, between reads.
type intake struct {
	raw   *bytes.Buffer // not yet decrypted; nil without TLS
	plain *bytes.Reader // decrypted in raw's memory, and not yet read
	lent  []byte
}

func intakeOf(c *tls.Conn) intake {
	raw, plain := fieldOf[bytes.Buffer](c, "rawInput"), fieldOf[bytes.Reader](c, "input")
	if raw == nil || plain == nil {
		return intake{}
	}
	return intake{raw: raw, plain: plain}
}

func fieldOf[T any](c *tls.Conn, name string) *T {
	field, ok := reflect.TypeFor[tls.Conn]().FieldByName(name)
	if !ok || field.Type != reflect.TypeFor[T]() || len(field.Index) != 1 {
		return nil
	}
	return (*T)(unsafe.Add(unsafe.Pointer(c), field.Offset))
}

func (in *intake) isEmpty() bool { return in.raw != nil && in.raw.Len() == 0 && in.plain.Len() == 0 }

// lend has the next reads use recycled memory.
func (in *intake) lend() {
	if in.lent == nil && in.isEmpty() {
		in.lent = buffers.Get(lentBytes)
		*in.raw = *bytes.NewBuffer(in.lent[:0])
	}
}

// shed lets go of the memory that has been read. The start of a record moves out of memory that was lent.
func (in *intake) shed() {
	if in.isEmpty() && in.raw.Cap() > keptBytes || in.lent != nil && in.plain.Len() == 0 {
		*in.raw, *in.plain = *bytes.NewBuffer(append([]byte(nil), in.raw.Bytes()...)), bytes.Reader{}
		buffers.Put(in.lent)
		in.lent = nil
	}
}
