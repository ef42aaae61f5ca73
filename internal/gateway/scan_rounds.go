package gateway

import (
	"context"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
)

// scanStep is a task, but for what its span says.
type scanStep struct {
	span *scan.Span
	wire.ScanTask
}

// scanRound is the exchange of any round of a scan.
type scanRound struct {
	q     *query
	ctx   context.Context
	head  *wire.ScanRequest
	steps []scanStep
	take  func(step int, result *wire.Scanned) error
}

func (r *scanRound) request(tasks []int32) (string, []byte) {
	req := scan.NewRequest(r.head)
	req.Ticket = r.q.ticket()
	for _, i := range tasks {
		req.Add(r.steps[i].ScanTask, r.steps[i].span)
	}
	return wire.ScanMethod, wire.Encode(&req.ScanRequest)
}

func (r *scanRound) accept(task int32, data []byte) error {
	result := new(wire.Scanned)
	if _, err := result.UnmarshalMsg(data); err != nil {
		return err
	}
	return r.take(int(task), result)
}

func (r *scanRound) withdraw(int32) bool {
	r.q.askHolders(r.ctx)
	return false
}

// run has workers do some steps, and gives take each one's result, in any order.
func (s *scanning) run(ctx context.Context, head *wire.ScanRequest, steps []scanStep, take func(step int, result *wire.Scanned) error) error {
	q, tasks := s.q, make([]scatter.Task, len(steps))
	if len(steps) == 0 {
		return nil
	}
	for i := range steps {
		if span := steps[i].span; span.Nodes == nil {
			span.Sites = *scatter.AnyOf([]cluster.NodeID{q.gw.cfg.Net.Self()})
		}
		tasks[i] = scatter.Task{Sites: &steps[i].span.Sites, Work: wire.WorkTime(steps[i].Work)}
	}
	q.resolved = s.groups
	q.nodes.Refresh()
	err := q.runRound(ctx, &scanRound{q, ctx, head, steps, take}, tasks)
	if !isTimeout(err) {
		return err
	}
	q.nodes.Refresh()
	allDown := func(nodes []cluster.NodeID) bool { return q.nodes.BestHealth(nodes) >= liveness.Quiet }
	lost := func(file *cluster.FileRef) bool { return allDown(q.suppliers(file)) }
	var gaps []cluster.Gap
	for _, span := range s.spans() {
		gaps = append(gaps, span.Lost(lost, allDown)...)
	}
	for i := range tasks {
		known := steps[i].span.Lost(lost, allDown)
		if gaps = append(gaps, known...); !tasks[i].Done() && len(known) == 0 {
			gaps = append(gaps, steps[i].span.Gap())
		}
	}
	return unavailable(q.explain(err), gaps)
}

// wholePass returns a step for each of some spans.
func wholePass(spans []*scan.Span) []scanStep {
	steps := make([]scanStep, len(spans))
	for i, span := range spans {
		steps[i] = scanStep{span, wire.ScanTask{Work: span.Work()}}
	}
	return steps
}

// settle calls want until that leaves s.lasts with no questions. It takes more than one round only where points were deleted.
func (s *scanning) settle(ctx context.Context, want func()) error {
	const lastWork = 100
	for {
		var late error
		began := s.q.gw.rt.Now()
		s.lasts.Pause = func() error {
			if ctx.Err() != nil && s.q.gw.rt.Now()-began > manifest.SlowMatching {
				late = manifest.ErrSlowPattern
			}
			return late
		}
		if want(); late != nil {
			return late
		}
		questions := s.lasts.Questions()
		steps := make([]scanStep, len(questions))
		for i, question := range questions {
			steps[i] = scanStep{&question.Span, wire.ScanTask{Work: lastWork}}
		}
		err := s.run(ctx, &wire.ScanRequest{Op: wire.ScanLast}, steps, func(i int, result *wire.Scanned) error {
			questions[i].Answer, questions[i].Answered = result.Carried[0].Derive(), true
			return nil
		})
		if err != nil || len(steps) == 0 {
			return err
		}
	}
}

// carry gives some spans their carries. An error names the inputs that were out of reach, and the spans that needed them.
func (s *scanning) carry(ctx context.Context, spans []*scan.Span) error {
	err := s.settle(ctx, func() {
		for _, span := range spans {
			if span.Carried == nil {
				span.Carried = s.lasts.Carried(s.sources, span.Line, span.First, false)
			}
		}
	})
	return alsoNaming(err, func() (gaps []cluster.Gap) {
		for _, span := range spans {
			if span.Carried == nil {
				gaps = append(gaps, span.Gap())
			}
		}
		return gaps
	})
}
