package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
)

func TestTheAnswerOfALongChartIsNotEncodedBehindAllShorterCharts(t *testing.T) {
	const cores, chunks, step = 2, 37, 200 * time.Microsecond
	w := newWorldOfCores(1, 1, 1, cores)
	n := w.nodes[0]
	turns := gate.NewCores(n.process, cores)
	w.run(t, func() {
		n.gateway.cfg.Turns = turns
		q := &query{gw: n.gateway, began: n.process.Now(), cost: admission.Cost{Cores: time.Second}}
		answerTurns := q.encoderTurns(200 * 1500)
		for range 8 * cores {
			n.process.Go(func() {
				for end := w.Now() + time.Second; w.Now() < end; {
					turn, _ := turns.Take(context.Background(), admission.Flow{Class: admission.Cost{Cores: 20 * time.Millisecond}.Class()}, n.process.Now())
					n.process.Sleep(500 * time.Microsecond)
					turn.Leave()
				}
			})
		}
		w.Main().Sleep(10 * time.Millisecond)
		began, took := w.Now(), time.Hour
		n.process.Go(func() {
			for range chunks {
				answerTurns(func() { n.process.Sleep(step) })
			}
			took = w.Now() - began
		})
		if w.Main().Sleep(2 * time.Second); took > 4*chunks*step {
			t.Errorf("%v of encoding took %v", chunks*step, took)
		}
	})
}
