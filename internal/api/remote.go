package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/klauspost/compress/snappy"

	"github.com/shardline/shardline/internal/api/remotewrite"
	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
)

// writeRemote takes Prometheus remote write.
func (s *server) writeRemote(ctx context.Context, w *response, r *http.Request, p *post) error {
	version, err := remotewrite.VersionOf(r.Header.Get("Content-Type"))
	if err != nil {
		return failf(http.StatusUnsupportedMediaType, "Content-Type: %v", err)
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return failf(http.StatusUnsupportedMediaType, "Content-Encoding: %.32q is not supported: use snappy", encoding)
	}
	setWritten(w, version, 0)
	_, database, err := writeParams(r)
	if err != nil {
		return err
	}
	if err := s.shed(w, r, p); err != nil {
		return err
	}
	in, err := s.openRaw(w, r, remotewrite.MaxMessageBytes)
	if err != nil {
		return err
	}
	defer in.close()
	in.req.Cost, in.post = writeCost(r), p
	ws := s.workspaces.get()
	defer s.workspaces.put(ws)

	ws.buffer, err = in.readAll(ctx, ws.buffer[:0], 2)
	if err != nil {
		return err
	}
	sent := len(ws.buffer)
	size, err := snappy.DecodedLen(ws.buffer)
	if err != nil {
		return badField("snappy body", "%v", err)
	}
	if size > remotewrite.MaxMessageBytes {
		return tooLarge(remotewrite.MaxMessageBytes)
	}
	held := int64(sent + 3*size) // the message, and an index of its symbols
	if err := in.atLeast(ctx, held); err != nil {
		return err
	}
	turns := stint{server: s, client: w.client}
	if size >= largeText {
		turns.begin()
	}
	defer turns.end()
	ws.buffer = recycled.Grow(ws.buffer, size)
	message, err := snappy.Decode(ws.buffer[sent:sent+size], ws.buffer[:sent])
	if err != nil {
		return badField("snappy body", "%v", err)
	}

	var report batch.Report
	decoder := remotewrite.Decoder{
		Version: version, Database: database, Scope: s.scopeOf(r), Builder: &ws.builder, Report: &report,
		Grown: func() error {
			need := held + ws.builder.Bytes()
			if need <= in.held && !turns.isLong() {
				return nil
			}
			return turns.without(func() error { return in.atLeast(ctx, need) })
		},
	}
	if err := decoder.Decode(message); err != nil {
		return orBadRequest(err, "body")
	}
	turns.end()
	p.Waited = in.waited
	stored, err := s.store(ctx, p, &ws.builder, &report)
	if err != nil {
		return err
	}
	// A sender takes a count that falls short for lost data, so NaNs count as written.
	setWritten(w, version, stored+report.Skipped)
	return s.answerWrite(w, &report)
}

func setWritten(w *response, version remotewrite.Version, samples int) {
	if version == remotewrite.V2 {
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(samples))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
	}
}
