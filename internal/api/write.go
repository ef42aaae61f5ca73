package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/socket"
)

// post is a write request.
type post struct {
	write.Post

	lines  lines
	inLine bool // which then sees to it if its sender has left
}

// knownHomes returns where writes go, once the node knows its cluster.
func (s *server) knownHomes() cluster.Homes {
	if s.Groups() == 0 {
		return cluster.Homes{}
	}
	return s.homes()
}

// senderOf must come before the body is read, which may let in more of it and so hide how long the request has waited.
func (s *server) senderOf(r *http.Request) write.Sender {
	arrived := sched.When(s.Runtime.Now, func() time.Duration { return socket.Age(r.Context()) })
	unread := s.Runtime.Now() - arrived
	return write.Sender{
		Client: clientOf(r), Arrived: arrived,
		Held: func() time.Duration { // a slow upload is not held
			silence, _ := socket.Silence(r.Context()) // the age may be that of the next request
			return max(unread, socket.Age(r.Context()), silence)
		},
		Left:      func() bool { return r.Context().Err() != nil || socket.PeerHasLeft(r.Context()) },
		Withdraws: isAwaited(r),
	}
}

// isAwaited reports whether a sender withdraws its write by leaving. Others may send and leave, and mean their points to be stored.
func isAwaited(r *http.Request) bool { return r.Header.Get("X-Shardline-Awaited") != "" }

// store has a post wait in line, and answers it.
func (s *server) store(w *response, p *post) error {
	if err := s.await(p); err != nil {
		return err
	}
	return answerWrite(w, &p.Report)
}

func (s *server) await(p *post) error {
	p.inLine = true
	return s.Line.Write(&p.Post)
}

// count is for a post that is stored.
func (s *server) count(p *write.Post) {
	s.metrics.written.Add(float64(max(0, p.Stored-p.Report.Markers-p.Report.Replays))) // a refused marker is taken off twice
	s.metrics.replayed.Add(float64(p.Report.Replays))
	s.metrics.refused.Add(float64(p.Report.Refused))
	s.metrics.skipped.Add(float64(p.Report.Skipped))
}

func answerWrite(w *response, report *batch.Report) error {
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
		advice += ". A timestamp keeps its first value: to correct it, use `shardline import --replace`, or remove it with `shardline admin delete` and write it again"
	}
	if has(batch.String) {
		advice += ". Strings are stored with strings=store, once any upgrade is complete. To have them skipped, send strings=skip or start the nodes with --strings skip"
	}
	return advice
}
