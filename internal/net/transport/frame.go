package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

// All traffic is frames, in little-endian order:
//
//	body size u32 | name size u8 | name | body
//
// A connection opens with a greeting. After it, a lane carries one frame with no name for each message. Calls
// travel in fragments, and those of different calls may alternate:
//
//	kind u8 | call ID u64 | size of the whole message u32 | a frame with the next bytes of the message
//
// A request's frames are named for its method. It gets one reply or refusal, unless it is cancelled.
const (
	frameHeaderBytes    = 5
	fragmentHeaderBytes = 13
	maxNameBytes        = 255
	maxMessageBytes     = 1 << 30
	// copyBytes is the largest body that is copied behind its header, rather than sent from where it is.
	copyBytes = 32 << 10
	// fragmentBytes is how much of a large message is sent before the others get a turn.
	fragmentBytes = 256 << 10
)

type kind uint8

const (
	kindRequest kind = iota + 1
	kindCancel       // has no body, and may follow any fragment of its request
	kindReply
	kindRefusal // holds a cluster.Error
)

func checkSize(name string, body []byte) error {
	if len(body) > maxMessageBytes || len(name) > maxNameBytes {
		return fmt.Errorf("the message %q has %d bytes, want at most %d", name, len(body), maxMessageBytes)
	}
	return nil
}

func appendFrameHeader(b []byte, name string, size int) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(size))
	return append(append(b, byte(len(name))), name...)
}

func readFrameHeader(r *bufio.Reader, limit int) (name string, size int, err error) {
	header, err := r.Peek(frameHeaderBytes)
	if err != nil {
		return "", 0, err
	}
	claimed := binary.LittleEndian.Uint32(header)
	if int64(claimed) > int64(limit) {
		return "", 0, fmt.Errorf("a frame has %d bytes, want at most %d", claimed, limit)
	}
	header, err = r.Peek(frameHeaderBytes + int(header[4]))
	if err != nil {
		return "", 0, err
	}
	name = string(header[frameHeaderBytes:])
	_, _ = r.Discard(len(header)) // they are buffered
	return name, int(claimed), nil
}

func readFrame(r *bufio.Reader, limit int) (name string, body []byte, err error) {
	name, size, err := readFrameHeader(r, limit)
	if err != nil {
		return "", nil, err
	}
	body = buffers.Get(size)
	_, err = io.ReadFull(r, body)
	return name, body, err
}

// label is what all fragments of a message have in common.
type label struct {
	kind   kind
	id     uint64
	method string
	total  int
}

func (l label) headerBytes() int { return fragmentHeaderBytes + frameHeaderBytes + len(l.method) }

func (l label) appendHeader(b []byte, size int) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, byte(l.kind)), l.id)
	return appendFrameHeader(binary.LittleEndian.AppendUint32(b, uint32(l.total)), l.method, size)
}

// readFragmentHeader leaves the size bytes of the fragment to be read.
func readFragmentHeader(r *bufio.Reader, limit int) (l label, size int, err error) {
	header, err := r.Peek(fragmentHeaderBytes)
	if err != nil {
		return l, 0, err
	}
	total := binary.LittleEndian.Uint32(header[9:])
	l = label{kind: kind(header[0]), id: binary.LittleEndian.Uint64(header[1:]), total: int(total)}
	if int64(total) > int64(limit) {
		return l, 0, fmt.Errorf("a message has %d bytes, want at most %d", total, limit)
	}
	_, _ = r.Discard(fragmentHeaderBytes) // they are buffered
	l.method, size, err = readFrameHeader(r, min(l.total, fragmentBytes))
	return l, size, err
}

// arrival is a message whose fragments are being read.
type arrival struct {
	label
	body []byte
	got  int
}

// fill reads a fragment straight into the message, whose memory comes from allocate.
func (a *arrival) fill(r *bufio.Reader, l label, size int, allocate func(size int) []byte) (whole bool, err error) {
	if a.body == nil {
		a.label, a.body = l, allocate(l.total)
	}
	if l != a.label || size > a.total-a.got {
		return false, fmt.Errorf("%d bytes of %+v do not follow %d of %+v", size, l, a.got, a.label)
	}
	_, err = io.ReadFull(r, a.body[a.got:a.got+size])
	a.got += size
	return err == nil && a.got == a.total, err
}

func encodeRefusal(refusal error) []byte {
	body, _ := cluster.AsError(refusal).MarshalMsg(nil) // the generated code cannot fail
	return body
}

// decodeRefusal returns the peer's error, or why it cannot be read.
func decodeRefusal(body []byte) error {
	refusal := new(cluster.Error)
	if _, err := refusal.UnmarshalMsg(body); err != nil {
		return fmt.Errorf("decode a refusal: %w", err)
	}
	return refusal
}
