package api

import (
	"bytes"
	"io"
	"iter"
	"runtime"
	"slices"
)

// mounted is the ResponseWriter of a handler from another package, which finds these methods by their names.
type mounted struct {
	*response
	server *server
}

// Client names the sender for fair queueing.
func (m mounted) Client() string { return m.client }

// Show lists the request among the running queries.
func (m mounted) Show(asks string) { m.server.showQuery(m.response, asks) }

// Stream sends what encode writes as the body of a 200. However slow the reader is, encode soon runs to its end,
// and release is then called. A failed write means that the reader has left.
func (m mounted) Stream(encode func(io.Writer), release func()) {
	m.server.send(m.response, newStreamSource(encode), release)
}

// streamSource makes chunks of the writes of an encoder, which runs only while a chunk is asked for.
type streamSource struct {
	pull func() (*bytes.Buffer, bool)
	stop func()
}

func newStreamSource(encode func(io.Writer)) *streamSource {
	s := new(streamSource)
	s.pull, s.stop = iter.Pull(func(yield func(*bytes.Buffer) bool) { encode(yielder(yield)) })
	return s
}

func (s *streamSource) next() *bytes.Buffer {
	defer runtime.Gosched() // an encoder with a quick reader never blocks
	chunk, _ := s.pull()
	return chunk
}

func (s *streamSource) close() { s.stop() }

type yielder func(*bytes.Buffer) bool

func (yield yielder) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, 4*pieceBytes) { // or a large write would be held twice
		chunk := buffers.get()
		chunk.Write(part)
		if !yield(chunk) {
			return 0, io.ErrClosedPipe
		}
	}
	return len(p), nil
}
