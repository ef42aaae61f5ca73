package api

import (
	"bytes"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/model/chart"
)

// source encodes an answer a chunk at a time. It writes only to memory, so it cannot fail.
type source interface {
	// next returns the next chunk, or nil after the last. The caller gives it back to the pool.
	next() *bytes.Buffer
	// close ends all use of the answer.
	close()
}

var buffers pool[bytes.Buffer]

func recycle(b *bytes.Buffer) {
	if b.Cap() <= 2<<20 {
		b.Reset()
		buffers.Put(b)
	}
}

// jsonSource encodes up to width chunks at once.
type jsonSource struct {
	chunks  []chartjson.Chunk
	width   int
	onCore  func(func()) // see chart.Answer
	started []chan encoded
}

// encoded is what a goroutine has made of a chunk.
type encoded struct {
	text *bytes.Buffer
	bug  error
}

func (s *jsonSource) encode(chunk chartjson.Chunk) *bytes.Buffer {
	b := buffers.get()
	step := func() { *b = *bytes.NewBuffer(chunk.Append(b.AvailableBuffer())) }
	if s.onCore == nil {
		step()
	} else {
		s.onCore(step)
	}
	return b
}

func (s *jsonSource) next() *bytes.Buffer {
	if len(s.started) == 0 && len(s.chunks) > 0 && (s.width == 1 || len(s.chunks) == 1) {
		chunk := s.chunks[0]
		s.chunks = s.chunks[1:]
		return s.encode(chunk)
	}
	for ; len(s.chunks) > 0 && len(s.started) < s.width; s.chunks = s.chunks[1:] {
		chunk, done := s.chunks[0], make(chan encoded, 1)
		s.started = append(s.started, done)
		go func() {
			var e encoded
			e.bug = catch(func() { e.text = s.encode(chunk) })
			done <- e
		}()
	}
	if len(s.started) == 0 {
		return nil
	}
	e := <-s.started[0]
	s.started = s.started[1:]
	must(e.bug)
	return e.text
}

func (s *jsonSource) close() {
	for _, done := range s.started {
		if e := <-done; e.bug == nil {
			recycle(e.text)
		}
	}
}

// sink lets an encoder that was made for one io.Writer fill one buffer after another.
type sink struct{ *bytes.Buffer }

// fill returns a buffer, once step has written to it or has returned false.
func (s *sink) fill(step func() bool) *bytes.Buffer {
	s.Buffer = buffers.get()
	for s.Len() == 0 && step() {
	}
	return s.Buffer
}

type arrowSource struct {
	sink
	writer *arrowio.Writer // nil once closed
	lines  []chart.Line
}

func newArrowSource(answer *chart.Answer, gaps bool) *arrowSource {
	s := &arrowSource{lines: answer.Lines}
	s.writer = arrowio.NewAnswerWriter(&s.sink, arrowio.Header{
		Snapshot: answer.Snapshot, Start: answer.Start, End: answer.End, Step: answer.Step,
		Chart: true, Gaps: gaps, Neighbours: answer.Neighbours,
	})
	return s
}

func (s *arrowSource) next() *bytes.Buffer {
	if s.writer == nil {
		return nil
	}
	return s.fill(func() bool {
		if len(s.lines) == 0 {
			must(s.writer.Close())
			s.writer = nil
			return false
		}
		must(s.writer.WriteLine(&s.lines[0]))
		s.lines = s.lines[1:]
		return true
	})
}

func (s *arrowSource) close() {}

type compressedSource struct {
	sink
	from       source
	compressor *compressor
	started    bool
}

func (s *compressedSource) next() *bytes.Buffer {
	if s.compressor == nil {
		return nil
	}
	return s.fill(func() bool {
		if !s.started {
			s.started = true
			s.compressor.Reset(&s.sink)
		}
		chunk := s.from.next()
		if chunk == nil {
			must(s.compressor.Close())
			s.compressor.release()
			s.compressor = nil
			return false
		}
		_, err := s.compressor.Write(chunk.Bytes())
		must(err)
		recycle(chunk)
		return true
	})
}

func (s *compressedSource) close() {
	s.from.close()
	if s.compressor != nil {
		s.compressor.release()
	}
}

// must is for encoders that write to memory, where an error is a bug.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
