package api

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"strconv"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

// compactChunkBytes is where a chunk of a compact answer ends. A dashboard of 200 series is one chunk, and so states its
// length. A client then takes it in a few reads, where HTTP's chunks cost it several for each piece.
const compactChunkBytes = 1536 << 10

// parseCompact completes a request that will be answered in a format.
func (in *chartJSON) parseCompact(req *chart.Request, format string) error {
	// Outages are judged from a line's every point and gap, so the gateway must return them all.
	req.Packed = format == compact.ContentType && in.Gaps != autoGaps
	if in.Held == "" {
		return nil
	}
	if format != compact.ContentType {
		return badField("held", "a refresh needs the header Accept: %s", compact.ContentType)
	}
	var held *chart.Held
	data, err := base64.StdEncoding.DecodeString(in.Held)
	if err == nil {
		held, err = compact.ParseHeld(data, maxHeldLines)
	}
	if err != nil {
		return badField("held", "it must describe at most %d lines of an earlier answer, in base64: %v", maxHeldLines, err)
	}
	if req.Packed {
		req.Held = held
	}
	return nil
}

// maxHeldLines is as many series as the budget allows.
const maxHeldLines = chart.BudgetBytes >> 10

type compactSource struct {
	encoder compact.Encoder
	first   *bytes.Buffer
	lines   []chart.Line
	answer  *chart.Answer
}

// newCompactSource sets the length of an answer that is one chunk.
func newCompactSource(h http.Header, in *chartJSON, req *chart.Request, answer *chart.Answer) *compactSource {
	basis := chart.Basis{
		Snapshot: answer.Snapshot, Start: answer.Start, End: answer.End, Step: answer.Step,
		Method: req.Method, Points: req.Points, GapNanos: req.GapNanos,
	}
	if in.Gaps == autoGaps {
		basis.GapNanos = -1
	}
	s, b := &compactSource{lines: answer.Lines, answer: answer}, buffers.get()
	b.Write(s.encoder.AppendHeader(b.AvailableBuffer(), &basis, len(answer.Lines)))
	s.first = s.fill(b)
	if len(s.lines) == 0 {
		h.Set("Content-Length", strconv.Itoa(b.Len()))
	}
	return s
}

func (s *compactSource) fill(b *bytes.Buffer) *bytes.Buffer {
	data := b.Bytes()
	for ; len(s.lines) > 0 && len(data) < compactChunkBytes; s.lines = s.lines[1:] {
		data = s.encoder.AppendLine(data, &s.lines[0])
	}
	if len(s.lines) == 0 && s.answer.Neighbours {
		data = s.encoder.AppendNeighbours(data, s.answer.Lines)
	}
	*b = *bytes.NewBuffer(data)
	return b
}

func (s *compactSource) next() *bytes.Buffer {
	if b := s.first; b != nil {
		s.first = nil
		return b
	}
	if len(s.lines) == 0 {
		return nil
	}
	return s.fill(buffers.get())
}

func (s *compactSource) close() {}
