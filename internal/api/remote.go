package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/shardline/shardline/internal/api/remotewrite"
	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/series"
)

// message is the body of a remote write, decompressed.
type message struct {
	data     []byte
	version  remotewrite.Version
	database series.Database
	scope    series.Scope
	markers  bool // the cluster stores stale markers, as far as was known when it came
	points   int  // at a glance
}

// errSprawls ends a message that needs far more memory than a glance had shown.
var errSprawls = errors.New("the message is too large to be joined with others")

var decoders pool[remotewrite.Decoder]

// Fill implements write.Source.
func (m *message) Fill(b *batch.Builder, report *batch.Report) error {
	const mostPerPoint = 640
	most := b.Bytes() + int64(mostPerPoint*m.points+2*len(m.data))
	return m.decode(b, report, func() error {
		if b.Bytes() > most {
			return errSprawls
		}
		return nil
	})
}

func (m *message) decode(b *batch.Builder, report *batch.Report, grown func() error) error {
	d := decoders.get()
	d.Version, d.Database, d.Scope, d.Builder, d.Report, d.Grown = m.version, m.database, m.scope, b, report, grown
	d.Markers = m.markers
	err := d.Decode(m.data)
	if len(m.data) <= wholeBytes {
		decoders.Put(d)
	}
	if errors.Is(err, errSprawls) {
		return err
	}
	return orBadRequest(err, "body")
}

// messageOf returns what a request's header says of its message. After an error the version may be known.
func messageOf(r *http.Request) (m message, err error) {
	version, err := remotewrite.VersionOf(r.Header.Get("Content-Type"))
	if err != nil {
		return m, failf(http.StatusUnsupportedMediaType, "Content-Type: %v", err)
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return m, failf(http.StatusUnsupportedMediaType, "Content-Encoding: %.32q is not supported: use snappy", encoding)
	}
	m.version = version
	_, m.database, err = writeParams(r)
	return m, err
}

// setMessage makes a message the post's source.
func (p *post) setMessage(m *message) {
	m.points, p.First, p.Last = remotewrite.Glance(m.data, m.version)
	p.Source, p.Points = m, m.points
}

// writeRemote takes Prometheus remote write.
func (s *server) writeRemote(ctx context.Context, w *response, r *http.Request, p *post) error {
	m, err := messageOf(r)
	if setWritten(w, m.version, 0); err != nil {
		return err
	}
	in, err := s.openRaw(w, r, remotewrite.MaxMessageBytes)
	if err != nil {
		return err
	}
	defer in.close()
	in.req.Cost, in.post, m.scope = writeCost(r), p, w.caller.Writable
	if m.data, err = s.readSnappy(ctx, in, r.ContentLength); err != nil {
		return err
	}
	defer recycled.Put(m.data)
	m.markers = s.takesMarkers(ctx)

	err = errSprawls
	if len(m.data) <= wholeBytes {
		if p.setMessage(&m); m.points <= write.JoinedPoints {
			err = s.await(p)
		}
	}
	if errors.Is(err, errSprawls) {
		err = s.storeLarge(ctx, &in.lease, &m, p)
	}
	return m.answer(w, p, err)
}

// takesMarkers says no only if the cluster has just said so, as this node may have missed the rise of its version. In doubt
// they are parsed, and the write fails if they cannot be stored.
func (s *server) takesMarkers(ctx context.Context) bool {
	if !s.LacksMarkers() {
		return true
	}
	const patience = 2 * time.Second
	ctx, cancel := s.Runtime.WithTimeout(context.WithoutCancel(ctx), patience) // a sender may leave without waiting
	defer cancel()
	return s.CatchUp(ctx) != nil || !s.LacksMarkers()
}

// answer is for a post that has ended.
func (m *message) answer(w *response, p *post, err error) error {
	if err != nil {
		setWritten(w, m.version, 0)
		return err
	}
	// A sender takes a count that falls short for lost data, so NaNs count as written.
	setWritten(w, m.version, p.Stored-p.Report.Markers+p.Report.Skipped)
	return answerWrite(w, &p.Report)
}

func (s *server) storeLarge(ctx context.Context, memory *lease, m *message, p *post) error {
	p.inLine = false
	alone := &write.Post{Sender: p.Sender, Builder: s.Line.Borrow()}
	defer s.Line.Return(alone.Builder)
	if err := s.decodeLarge(ctx, memory, m, alone); err != nil {
		return err
	}
	err := s.Line.Write(alone)
	p.inLine, p.Report, p.Stored = true, alone.Report, alone.Stored
	return err
}

// readSnappy returns a body's message in a recycled buffer.
func (s *server) readSnappy(ctx context.Context, in *input, length int64) (data []byte, err error) {
	sent := chunks{in: in}
	defer sent.free()
	for size := firstChunk(length); !sent.ended; size += size / 2 {
		if err := sent.fill(ctx, size, 0); err != nil {
			return nil, err
		}
	}
	size, err := snappy.DecodedLen(sent.data)
	if err != nil {
		return nil, badField("snappy body", "%v", err)
	}
	if size > remotewrite.MaxMessageBytes {
		return nil, tooLarge(remotewrite.MaxMessageBytes)
	}
	if size > wholeBytes {
		if err := s.shed(ctx, in, size/bytesPerPoint); err != nil {
			return nil, err
		}
	}
	if err := in.atLeast(ctx, int64(cap(sent.data))+messageMemory(size)); err != nil {
		return nil, err
	}
	s.Turns.Parse(in.post.Client, size >= largeText, func() { data, err = snappy.Decode(recycled.Get(size), sent.data) })
	if err != nil {
		return nil, badField("snappy body", "%v", err)
	}
	return data, nil
}

// messageMemory is that of a message, and an index of its symbols.
func messageMemory(size int) int64 { return 3 * int64(size) }

// decodeLarge fills a post's Builder before its turn, and leases the memory as it goes.
func (s *server) decodeLarge(ctx context.Context, in *lease, m *message, p *write.Post) error {
	turns := stint{server: s, client: p.Client}
	turns.begin()
	defer turns.end()
	err := m.decode(p.Builder, &p.Report, func() error {
		need := messageMemory(len(m.data)) + p.Builder.Bytes()
		if need <= in.held && !turns.isLong() {
			return nil
		}
		return turns.without(func() error { return in.atLeast(ctx, need) })
	})
	p.Points = p.Builder.Points()
	return err
}

func setWritten(w *response, version remotewrite.Version, samples int) {
	if version == remotewrite.V2 {
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(samples))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
	}
}
