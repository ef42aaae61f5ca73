package arrowio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	flatbuffers "github.com/google/flatbuffers/go"
)

// Limits of a stream that is read.
const (
	// MaxBatchBytes bounds one record batch, as sent and decompressed together. It also bounds its rows, spelt out.
	MaxBatchBytes = 256 << 20

	maxMetadataBytes = 256 << 10
	maxSchemaEntries = 256 // fields at any depth, and metadata pairs
)

var (
	errCutShort   = errors.New("the Arrow stream ends before its end-of-stream marker")
	errLargeBatch = fmt.Errorf("a record batch is over the limit of %d bytes: send smaller batches", MaxBatchBytes)
)

// messages cuts a stream into messages, in place of the library's framing. That one takes a stream cut
// between two batches for a whole one, and trusts the lengths in a schema, so that a damaged byte can make it
// allocate gigabytes and end the process.
type messages struct {
	r       io.Reader
	reserve func(bytes int64) error

	views          int    // the schema's fields of string views
	body           []byte // reused by each message
	used, reserved int64  // bytes for the message at hand, and the most that any has needed
	err            error  // why the last message failed; the library would blur it
}

func (*messages) Retain()  {}
func (*messages) Release() {}

// Message implements ipc.MessageReader.
func (m *messages) Message() (*ipc.Message, error) {
	var word [4]byte
	size := uint32(1<<32 - 1) // the continuation marker, which streams from before 2019 lack
	for i := 0; i < 2 && size == 1<<32-1; i++ {
		if !m.read(word[:]) {
			return nil, m.err
		}
		size = binary.LittleEndian.Uint32(word[:])
	}
	if size == 0 {
		return nil, io.EOF
	}
	if size > maxMetadataBytes {
		return nil, errors.New("this is not an Arrow IPC stream")
	}
	meta := make([]byte, size)
	if !m.read(meta) {
		return nil, m.err
	}
	bodyBytes, err := m.check(meta)
	if err != nil {
		return nil, err
	}
	m.used = 0
	if !m.use(bodyBytes) {
		return nil, m.err
	}
	if int64(cap(m.body)) < bodyBytes {
		m.body = make([]byte, bodyBytes)
	}
	body := m.body[:bodyBytes:bodyBytes]
	if !m.read(body) {
		return nil, m.err
	}
	return ipc.NewMessage(memory.NewBufferBytes(meta), memory.NewBufferBytes(body)), nil
}

func (m *messages) read(dst []byte) bool {
	_, m.err = io.ReadFull(m.r, dst)
	if errors.Is(m.err, io.EOF) || errors.Is(m.err, io.ErrUnexpectedEOF) {
		m.err = errCutShort
	}
	return m.err == nil
}

// use accounts for more memory for the message at hand.
func (m *messages) use(bytes int64) bool {
	if bytes < 0 || bytes > MaxBatchBytes-m.used {
		m.err = errLargeBatch
		return false
	}
	m.used += bytes
	if m.used > m.reserved && m.reserve != nil {
		m.err, m.reserved = m.reserve(m.used-m.reserved), m.used
	}
	return m.err == nil
}

// Allocate implements memory.Allocator, for decompression. The library turns its panic into an error.
func (m *messages) Allocate(size int) []byte {
	if !m.use(int64(size)) {
		panic(m.err)
	}
	return make([]byte, size)
}

func (m *messages) Reallocate(size int, old []byte) []byte {
	grown := m.Allocate(size)
	copy(grown, old)
	return grown
}

func (*messages) Free([]byte) {}

// Field numbers and constants in Arrow's Message.fbs and Schema.fbs.
const (
	messageHeaderType, messageHeader, messageBodyLength, messageMetadata = 1, 2, 3, 4
	schemaFields, schemaMetadata                                         = 1, 2
	fieldType, fieldDictionary, fieldChildren, fieldMetadata             = 2, 4, 5, 6
	batchVariadicCounts                                                  = 4

	headerSchema = 1
	headerBatch  = 3

	typeUnion, typeBinaryView, typeStringView = 14, 23, 24
)

// check bounds the lists that the library allocates for, and returns the length of the body.
// It may panic on offsets that lie outside meta.
func (m *messages) check(meta []byte) (int64, error) {
	message := table{flatbuffers.Table{Bytes: meta, Pos: flatbuffers.GetUOffsetT(meta)}}
	entries := message.count(messageMetadata)
	if message.GetByteSlot(slot(messageHeaderType), 0) == headerSchema {
		schema := message.at(message.Pos + message.offset(messageHeader))
		entries += schema.count(schemaMetadata) + schema.count(schemaFields)
		for queue := schema.tables(nil, schemaFields); len(queue) > 0 && entries <= maxSchemaEntries; {
			field := queue[0]
			kind := field.GetByteSlot(slot(fieldType), 0)
			if field.offset(fieldDictionary) != 0 || kind == typeUnion {
				return 0, errors.New("dictionary and union columns are not supported: cast categories and enums to strings")
			}
			if kind == typeBinaryView || kind == typeStringView {
				m.views++
			}
			entries += field.count(fieldMetadata) + field.count(fieldChildren)
			queue = field.tables(queue[1:], fieldChildren)
		}
	}
	if message.GetByteSlot(slot(messageHeaderType), 0) == headerBatch {
		batch := message.at(message.Pos + message.offset(messageHeader))
		// This list says how many buffers each field of string views has. The library reads past the end of a short one.
		if batch.offset(batchVariadicCounts) != 0 && batch.count(batchVariadicCounts) < m.views {
			return 0, errors.New("damaged Arrow stream: a batch lacks the buffers of a column")
		}
		for i := range batch.count(batchVariadicCounts) {
			if batch.GetUint64(batch.Vector(batch.offset(batchVariadicCounts))+flatbuffers.UOffsetT(8*i)) > uint64(len(meta)) {
				return 0, errors.New("damaged Arrow stream: a column has more buffers than its batch")
			}
		}
	}
	if entries > maxSchemaEntries {
		return 0, fmt.Errorf("the Arrow schema has more than %d fields and metadata entries", maxSchemaEntries)
	}
	return message.GetInt64Slot(slot(messageBodyLength), 0), nil
}

type table struct{ flatbuffers.Table }

func slot(field int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*field) }

func (t table) offset(field int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(slot(field)))
}

func (t table) at(pointer flatbuffers.UOffsetT) table {
	return table{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(pointer)}}
}

// count returns the length of a vector.
func (t table) count(field int) int {
	if t.offset(field) == 0 {
		return 0
	}
	return t.VectorLen(t.offset(field))
}

// tables appends the first tables of a vector.
func (t table) tables(dst []table, field int) []table {
	for i := range min(t.count(field), maxSchemaEntries) {
		dst = append(dst, t.at(t.Vector(t.offset(field))+flatbuffers.UOffsetT(4*i)))
	}
	return dst
}

// CheckWhole returns an error unless r is a stream of whole messages with its end marker.
func CheckWhole(r io.Reader) error {
	for m := (&messages{r: r, reserve: func(int64) error { return nil }}); ; {
		if _, err := m.Message(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
