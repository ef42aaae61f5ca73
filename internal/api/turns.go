package api

import (
	"bytes"
	"context"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

var errNoTurn = cluster.Errorf(cluster.Overloaded, "requests are coming faster than this node can parse them: try again")

// isWeighty reports whether a query's text may take long to parse. A short pattern can take a millisecond to compile.
// tilde is how the text can spell "~" in another way, as far as that is fixed.
func isWeighty(text []byte, tilde string) bool {
	const fewPatterns = 8
	return len(text) >= largeText || bytes.Count(text, []byte("~"))+bytes.Count(text, []byte(tilde)) > fewPatterns
}

// parseQuery runs parse, which must wait for nothing. A weighty one takes a turn on the cores.
func (s *server) parseQuery(w *response, weighty bool, parse func() error) error {
	if !weighty || s.Turns == nil {
		return parse()
	}
	ctx, cancel := s.Runtime.WithTimeout(w.request.Context(), chart.DefaultTimeout/tuning.WaitShare)
	defer cancel()
	turn, err := s.Turns.Take(ctx, admission.Flow{Client: w.client, Class: admission.Parses}, s.Runtime.Now())
	if err != nil {
		return errNoTurn
	}
	defer turn.Leave()
	return parse()
}

// stint is the turns of a write that is decoded in one call, which may have to wait for memory on the way.
type stint struct {
	server *server
	client string
	turn   *gate.Turn // nil unless it has one
}

func (t *stint) begin() {
	if s := t.server; s.Turns != nil {
		flow := admission.Flow{Client: t.client, Class: admission.Parses}
		turn, _ := s.Turns.Take(context.Background(), flow, s.Runtime.Now()) // that context never ends
		t.turn = &turn
	}
}

func (t *stint) end() {
	if t.turn != nil {
		t.turn.Leave()
		t.turn = nil
	}
}

// without runs wait between two turns.
func (t *stint) without(wait func() error) error {
	if t.turn != nil {
		t.end()
		defer t.begin()
	}
	return wait()
}

func (t *stint) isLong() bool {
	return t.turn != nil && t.server.Runtime.Now()-t.turn.Began > tuning.LongTurn
}
