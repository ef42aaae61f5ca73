package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/api/lineproto"
	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
)

const (
	// wholeBytes is the length up to which a body waits in line unparsed.
	wholeBytes = 2 << 20
	// largeText takes a few hundred microseconds to parse.
	largeText = 32 << 10
	// chunkBytes are read at once, unless a body says that it has only a few times as many.
	chunkBytes = 128 << 10
	// bytesPerPoint is the most that is usual.
	bytesPerPoint = 64
)

// lines is the whole body of a write in line protocol.
type lines struct {
	text []byte
	lineOptions
}

var parsers pool[lineproto.Parser]

// Fill implements write.Source.
func (l *lines) Fill(b *batch.Builder, report *batch.Report) error {
	parser := parsers.get()
	parser.Reset(b, report, l.Options)
	parser.Parse(l.text, true)
	parsers.Put(parser)
	return l.check(report)
}

// check fails a write of which nothing may be stored.
func (o *lineOptions) check(parsed *batch.Report) error {
	if !o.allOrNone || parsed.Refused == 0 {
		return nil
	}
	return badField("body", "line %d is refused (%s), so with accept_partial=false nothing is stored", parsed.First[0].Line, parsed.First[0].Reason)
}

// setLines makes a body the post's source.
func (p *post) setLines(l lines) {
	p.lines, p.Source = l, &p.lines
	p.Points, p.First, p.Last = lineproto.Glance(l.text, &l.Options)
	tags := min(lineproto.Tags(l.text), p.Points*3/4)
	p.Points, p.Bytes = p.Points-tags, p.Bytes+batch.BytesPerPoint*int64(tags) // its memory must not rest on a guess
	device, _, _ := bytes.Cut(l.text, []byte(" "))
	p.Device = xxhash.Sum64(device)
}

// writeLines takes line protocol. It stores nothing until it has all of the body, because a device's points become visible together.
func (s *server) writeLines(ctx context.Context, w *response, r *http.Request, p *post) error {
	opts, err := s.lineOptionsOf(r)
	if err != nil {
		return err
	}
	opts.Scope, opts.Now = w.caller.Writable, s.Runtime.Wall().UnixNano()
	if p.Unchecked != nil {
		p.Unchecked.AllOrNone = opts.allOrNone
	}
	in, err := s.open(w, r, maxWriteBytes)
	if err != nil {
		return err
	}
	defer in.close()
	in.req.Cost, in.post = writeCost(r), p

	text := chunks{in: in}
	defer text.free()
	size := chunkBytes
	if in.gzip == nil {
		size = firstChunk(r.ContentLength)
	}
	for ; !text.ended && len(text.data) < wholeBytes; size *= 4 {
		if r.ContentLength >= 0 && in.gzip == nil {
			size = min(size, int(r.ContentLength)+1)
		}
		if err := text.fill(ctx, min(size, wholeBytes), 0); err != nil {
			return err
		}
	}
	if text.ended {
		p.setLines(lines{text.data, opts})
		return s.store(w, p)
	}
	if err := s.shed(ctx, in, int(max(r.ContentLength, wholeBytes)/bytesPerPoint)); err != nil {
		return err
	}
	b := s.Line.Borrow()
	defer s.Line.Return(b)
	if err := s.parseAsItComes(ctx, &text, b, p, &opts); err != nil {
		return err
	}
	p.Builder, p.Points = b, b.Points()
	return s.store(w, p)
}

func (s *server) parseAsItComes(ctx context.Context, text *chunks, b *batch.Builder, p *post, opts *lineOptions) error {
	parser := parsers.get()
	defer parsers.Put(parser)
	parser.Reset(b, &p.Report, opts.Options)
	for {
		s.Turns.Parse(p.Client, true, func() { text.data = text.data[:copy(text.data, text.data[parser.Parse(text.data, text.ended):])] })
		if text.ended {
			text.free()
			if err := text.in.atLeast(ctx, b.Bytes()); err != nil {
				return err
			}
			return opts.check(&p.Report)
		}
		// The chunk grows with a long line, so that the line is not scanned again and again.
		if err := text.fill(ctx, len(text.data)+max(chunkBytes, len(text.data)), b.Bytes()); err != nil {
			return err
		}
	}
}

// firstChunk returns how much to read at first of a body that states some length.
func firstChunk(length int64) int {
	if length < 0 || length >= 4*chunkBytes {
		return chunkBytes
	}
	return int(length + 2)
}

// chunks is the part of a body that has been read and not yet used.
type chunks struct {
	in    *input
	data  []byte
	ended bool
}

// fill reads until there are so many bytes, or the body ends. It first leases those, and some others.
func (c *chunks) fill(ctx context.Context, size int, others int64) error {
	if err := c.in.atLeast(ctx, int64(size)+others); err != nil {
		return err
	}
	if size > cap(c.data) {
		larger := append(recycled.Get(size)[:0], c.data...)
		c.free()
		c.data = larger
	}
	for len(c.data) < size && !c.ended {
		n, err := c.in.Read(c.data[len(c.data):size])
		if c.ended = errors.Is(err, io.EOF); err != nil && !c.ended {
			return orBadRequest(err, "body")
		}
		c.data = c.data[:len(c.data)+n]
	}
	return nil
}

func (c *chunks) free() {
	recycled.Put(c.data)
	c.data = nil
}
