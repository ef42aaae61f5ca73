package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/spell"
)

func TestTextIsCoveredByThePermit(t *testing.T) {
	scope := chart.Scope{End: 100}
	for i := range 8 {
		test := chart.TextTest{Op: "=~", Operand: fmt.Sprint(i, "[a-z]{900}")}
		scope.Derived = append(scope.Derived, chart.Derived{Name: "f", Devices: everyDevice, Inputs: []chart.Input{{Field: "a", Text: test}}, Expr: formula.OfInput(0)})
	}
	w, ctx := newWorld(1, 1, 1), asAdmin
	w.run(t, func() {
		w.nodes[0].do(func() {
			q, _ := w.nodes[0].gateway.begin(ctx, &scope)
			defer q.end()
			holds := func(what string, least int64, err error) {
				if got := q.permit.Bytes(); err != nil || got < least {
					w.Failf("%s: the permit has %d bytes, want %d: %v", what, got, least, err)
				}
			}
			holds("at first", 0, q.admit(ctx))
			_, err := q.fetchStrings(ctx, textRange{selectors: []string{"a"}, last: 99}, new(manifest.Wanted))
			holds("a fetch", stringCopies*leastRoom, err)
			_, _, err = q.newScanning(ctx, q.derivedItems())
			holds("patterns", 2<<20, err)
			_, err = q.showStrings(ctx, slices.Repeat([]float64{q.words.book.Add(strings.Repeat("a", spell.MaxBytes))}, 10_000))
			holds("repeats", 10_000*spell.MaxBytes, err)
		})
	})
}

func TestAnExportWaitsForTheMemoryOfItsText(t *testing.T) {
	const busyFor = 3 * chart.DefaultTimeout
	w, ctx := newWorld(1, 1, 1), asAdmin
	w.run(t, func() {
		w.nodes[0].do(func() {
			gw := w.nodes[0].gateway
			all := gw.cfg.MemoryBytes
			other, _ := gw.limiter.Enter(ctx, limiter.Request{Client: "other", Cost: admission.Cost{Bytes: all}, Patient: true})
			other.Finish()
			gw.rt.Go(func() {
				_ = sched.Sleep(ctx, gw.rt, busyFor)
				other.Release()
			})
			q, _ := gw.begin(ctx, &chart.Scope{End: 100})
			defer q.end()
			q.class = exportClass
			began := gw.rt.Now()
			err := (&exporter{q: q}).inTurnWithText(ctx, admission.Cost{}, func(ctx context.Context) error {
				return q.about(nil, nil, 0, 99, func(sub *query) error { return sub.holdForText(ctx, all/2, func() {}) })
			})
			if took := gw.rt.Now() - began; err != nil || took < busyFor {
				w.Failf("got %v after %v", err, took)
			}
		})
	})
}
