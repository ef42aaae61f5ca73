package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	recycled "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/socket"
)

// writeLines takes line protocol. It parses the body as it arrives, but stores nothing until it has all of it,
// because a device's points become visible together.
func (s *server) writeLines(ctx context.Context, w *response, r *http.Request, p *post) error {
	opts, err := s.lineOptionsOf(r)
	if err != nil {
		return err
	}
	if err := s.shed(w, r, p); err != nil {
		return err
	}
	in, err := s.open(w, r, maxWriteBytes)
	if err != nil {
		return err
	}
	defer in.close()
	in.req.Cost, in.post = writeCost(r), p
	ws := s.workspaces.get()
	defer s.workspaces.put(ws)

	var report batch.Report
	ws.parser.Reset(&ws.builder, &report, opts.Options)
	defer p.Leave()
	if err := s.parseLines(ctx, ws, in, p); err != nil {
		return orBadRequest(err, "body")
	}
	if opts.allOrNone && report.Refused > 0 {
		return badField("body", "line %d is refused (%s), so with accept_partial=false nothing is stored", report.First[0].Line, report.First[0].Reason)
	}
	if _, err := s.store(ctx, p, &ws.builder, &report); err != nil {
		return err
	}
	return s.answerWrite(w, &report)
}

// These take a few hundred microseconds: so many bytes of lines to parse, and so many points to sort and pack.
const largeText, manyPoints = 32 << 10, 8 << 10

// parseLines borrows its buffer, which is then in the processor's cache. A workspace is kept until its write is
// stored, and on a tick hundreds are.
//
// A large write that comes in one chunk waits for its turn before it is parsed, since parsing a flood would leave
// no cores to store any of it. A longer one cannot, as its sender may be slow.
func (s *server) parseLines(ctx context.Context, ws *workspace, in *input, from *post) error {
	chunkBytes := 128 << 10
	if from.Bytes >= 0 && from.Bytes < 512<<10 && in.gzip == nil {
		chunkBytes = int(from.Bytes + 1)
	}
	buffer := recycled.Get(max(chunkBytes, 32<<10))[:0]
	defer func() { recycled.Put(buffer) }()
	for first, ended := true, false; ; first = false {
		// The chunk grows with a long line, so that the line is not scanned again and again.
		size := len(buffer) + max(chunkBytes, len(buffer))
		err := in.atLeast(ctx, int64(size)+ws.builder.Bytes())
		from.Waited = in.waited
		if err != nil || ended {
			return err
		}
		data := slices.Grow(buffer, size-len(buffer))
		for len(data) < size && !ended {
			n, err := in.Read(data[len(data):size])
			ended = errors.Is(err, io.EOF)
			if err != nil && !ended {
				return err
			}
			data = data[:len(data)+n]
		}
		if first && ended && len(data) >= largeText && from.refusal == nil {
			if from.refusal = s.Writer.Enter(ctx, &from.Sender); from.refusal != nil && !from.departed() {
				return from.refusal
			}
		}
		s.Turns.Parse(from.Client, len(data) >= largeText, func() { buffer = data[:copy(data, data[ws.parser.Parse(data, ended):])] })
	}
}

// scopeOf returns the series that a request may write.
func (s *server) scopeOf(r *http.Request) series.Scope { return access.From(r.Context()).Writable }

// senderOf must come before the body is read, which may let in more of it and so hide how long the request has waited.
func (s *server) senderOf(r *http.Request) write.Sender {
	unread := socket.Age(r.Context())
	return write.Sender{
		Client: clientOf(r), Bytes: r.ContentLength, Arrived: s.Runtime.Now() - unread,
		Held:      func() time.Duration { return max(unread, socket.Age(r.Context())) }, // a slow upload is not held
		Left:      func() bool { return r.Context().Err() != nil || socket.PeerHasLeft(r.Context()) },
		Withdraws: r.Header.Get("X-Shardline-Awaited") != "", // others may send and leave, and mean their points to be stored
	}
}

// sealLook is how long a part of a stream waits before it asks a full head again.
const sealLook = 500 * time.Millisecond

// store writes the builder's points, adds what became of them to report, and returns how many are now stored.
func (s *server) store(ctx context.Context, from *post, b *batch.Builder, report *batch.Report) (int, error) {
	if b.Points() == 0 {
		return 0, nil
	}
	var parts []batch.Part
	s.Turns.Parse(from.Client, b.Points() >= manyPoints, func() { parts = b.SplitBy(s.homes()) })
	if from.refusal != nil {
		from.unstored = parts
		return 0, from.refusal
	}
	outcomes, err := s.Writer.Write(ctx, from.Sender, parts)
	for from.Patient && write.AwaitsSeal(err) && sched.Sleep(ctx, s.Runtime, sealLook) == nil {
		outcomes, err = s.Writer.Write(ctx, from.Sender, parts)
	}
	if err != nil {
		from.unstored = parts
	}
	if errors.Is(err, write.ErrOverloaded) {
		return 0, err
	}
	if err != nil {
		// Whatever the cause, some parts may be stored and others not, and only a 503 says so.
		code := cluster.Unavailable
		if cluster.Is(err, cluster.Overloaded) {
			code = cluster.Overloaded
		}
		return 0, cluster.Errorf(code, "some points may not be stored, so send the request again: %v", err)
	}
	left, replays := report.Refused, report.Replays
	report.AddOutcomes(b, parts, outcomes)
	stored := b.Points() - (report.Refused - left)
	s.metrics.written.Add(float64(stored - (report.Replays - replays)))
	return stored, nil
}

func (s *server) answerWrite(w *response, report *batch.Report) error {
	s.metrics.replayed.Add(float64(report.Replays))
	s.metrics.refused.Add(float64(report.Refused))
	s.metrics.skipped.Add(float64(report.Skipped))
	w.Header().Set("X-Shardline-Replays", strconv.Itoa(report.Replays))
	w.Header().Set("X-Shardline-Skipped", strconv.Itoa(report.Skipped))
	if report.Refused == 0 {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	first := report.First[0]
	return &failure{
		status: http.StatusBadRequest, Code: "refused_points", RefusedCount: report.Refused, Refused: report.First,
		Message: fmt.Sprintf("%d refused, and all other points are stored; the first is on line %d: %s: %s%s",
			report.Refused, first.Line, first.Reason, cmp.Or(first.Message, first.Series), adviceOn(report.First)),
	}
}

// adviceOn says what a sender can do about the refusals that come of ordinary use.
func adviceOn(refusals []batch.Refusal) (advice string) {
	has := func(reason batch.Reason) bool {
		return slices.ContainsFunc(refusals, func(r batch.Refusal) bool { return r.Reason == reason })
	}
	if has(batch.Conflict) {
		advice += ". A timestamp keeps its first value: to correct it, remove it with `shardline admin delete` and write it again"
	}
	if has(batch.String) {
		advice += ". To have strings skipped, send strings=skip or start the nodes with --strings skip"
	}
	return advice
}
