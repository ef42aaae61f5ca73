package api

import (
	"bytes"
	"context"
	"time"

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

// parseQuery runs parse, which must wait for nothing. A weighty one takes turns on the cores.
func (s *server) parseQuery(w *response, weighty bool, parse func(*parsing) error) error {
	p := &parsing{stint: stint{server: s, client: w.client}, ctx: w.request.Context(), since: s.Runtime.Now()}
	if !weighty || s.Turns == nil {
		return parse(p)
	}
	ctx, cancel := s.Runtime.WithTimeout(p.ctx, chart.DefaultTimeout/tuning.WaitShare)
	defer cancel()
	turn, err := s.Turns.Take(ctx, admission.Flow{Client: w.client, Class: admission.Parses}, s.Runtime.Now())
	if err != nil {
		return errNoTurn
	}
	p.turn = &turn
	defer p.end()
	return parse(p)
}

// parsing is the time that a query spends on that.
type parsing struct {
	stint
	ctx   context.Context
	since time.Duration // what went before has been taken off its timeout
}

// pause lets others have the core, and fails once the client has left. Each second comes off the scope's timeout, until that is spent.
func (p *parsing) pause(scope *chart.Scope) error {
	if p == nil {
		return nil
	}
	if p.isLong() {
		p.end()
		p.begin()
	}
	spent := p.server.Runtime.Now() - p.since
	switch {
	case spent > halfCloseGrace && p.ctx.Err() != nil:
		return errAbandoned
	case spent < time.Second:
		return nil
	case spent >= scope.Timeout:
		return cluster.Errorf(cluster.OverBudget, "the selectors and formulas take longer to compile than the timeout; "+
			"use fewer or simpler regular expressions, or raise the timeout, up to %v", chart.MaxTimeout)
	}
	p.since, scope.Timeout = p.since+spent, scope.Timeout-spent
	return nil
}

// stint is the turns of a request that is decoded in one call, which may have to wait for memory on the way.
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
