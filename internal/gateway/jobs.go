package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/sides"
)

// mergedSplits is how often a series may be split into long pieces, before each segment goes by itself.
const mergedSplits = 2

// steps is a round of the jobs' steps.
type steps struct {
	q      *query
	ctx    context.Context
	round  stitch.Round
	owners []owner          // of each step
	tasks  []scatter.Task   // likewise
	req    wire.WorkRequest // reused
	class  admission.Class  // in which the round waits at the nodes
}

var spareSteps = sync.Pool{New: func() any { return new(steps) }}

// reset empties the round, and lets go of what it refers to.
func (s *steps) reset() {
	clear(s.round.Steps)
	clear(s.owners)
	clear(s.tasks)
	s.round.Steps, s.owners, s.tasks = s.round.Steps[:0], s.owners[:0], s.tasks[:0]
}

func (s *steps) release() {
	const mostKept = 2048
	s.reset()
	if cap(s.tasks) <= mostKept {
		clear(s.req.Tasks[:cap(s.req.Tasks)])
		s.q, s.ctx = nil, nil
		spareSteps.Put(s)
	}
}

type owner struct {
	plan *plan
	job  stitch.Job
}

// runJobs runs the plans' jobs to their end, all in the same rounds. When a plan must be split again it
// calls restart, which replaces the plan's pieces and jobs.
func (q *query) runJobs(ctx context.Context, plans []plan, restart func(*plan)) error {
	s := spareSteps.Get().(*steps)
	defer s.release()
	s.q, s.ctx = q, ctx
	for {
		s.reset()
		if err := q.replan(ctx, plans); err != nil {
			return err
		}
		tasks := s.tasks
		q.nodes.Refresh()
		for i := range plans {
			p := &plans[i]
			if p.resplit {
				restart(p)
			}
			still := p.active[:0]
			for _, job := range p.active {
				job.Ask(&s.round)
				if len(s.round.Steps) > len(tasks) {
					still = append(still, job)
				}
				for k := len(tasks); k < len(s.round.Steps); k++ {
					step := &s.round.Steps[k]
					s.owners = append(s.owners, owner{p, job})
					tasks = append(tasks, scatter.Task{Sites: &p.pieceOf(step).Sites, Work: wire.WorkTime(int64(step.Work))})
				}
			}
			p.active = still
		}
		s.tasks = tasks
		if len(tasks) == 0 {
			return nil
		}
		s.class = q.classOfRound(tasks)
		err := q.runRound(ctx, s, tasks)
		if isTimeout(err) {
			unanswered := s.unanswered(tasks)
			q.storeLost = s.awaitsStore(tasks)
			s.noteFinished(plans, tasks)
			return unavailable(q.explain(err), append(unanswered, q.outOfReach(plans)...))
		}
		if err != nil {
			return err
		}
		q.prepareLeveled(plans)
	}
}

// classOfRound lets a light round of a long chart wait as a new and shorter query would. Most of its rounds are light, and
// each would otherwise stand behind the heavy rounds of all older charts. A flood keeps to its own class.
func (q *query) classOfRound(tasks []scatter.Task) admission.Class {
	const taskTime, lightShare = 40 * time.Microsecond, 8 // the first is for opening its runs
	work := time.Duration(len(tasks)) * taskTime
	for i := range tasks {
		work += time.Duration(float64(tasks[i].Work) * max(1, q.nodes.Hardness))
	}
	if q.cost.Stream || q.far || lightShare*work > q.cost.Cores || q.permit.Crowded() {
		return q.cost.Class()
	}
	return min(q.cost.Class(), max(admission.Cost{Cores: work}.Class(), admission.Long-1))
}

func (s *steps) request(tasks []int32) (string, []byte) {
	s.q.mentions++
	req := &s.req
	*req = wire.WorkRequest{
		Ticket: s.q.ticket(), Spec: wire.SpecOf(&s.q.spec),
		Groups: req.Groups[:0], Files: req.Files[:0], Runs: req.Runs[:0], Tasks: req.Tasks[:0],
	}
	if class := uint8(s.class); class < req.Ticket.Class {
		req.Ticket.Class, req.Ticket.Age = class, s.q.headStart()
	}
	for _, i := range tasks {
		step, p := &s.round.Steps[i], s.owners[i].plan
		g, pc := p.group, p.pieceOf(step)
		if step.Span != nil {
			part := pc.within(step.Span)
			pc = &part
		}
		if g.request != s.q.mentions {
			g.mention = mention{s.q.mentions, len(req.Groups)}
			req.Groups = append(req.Groups, g.at)
		}
		for k, run := range pc.runs {
			if k < len(pc.joined) && pc.joined[k] != 0 {
				req.Runs, req.Files = append(req.Runs, uint32(len(req.Files))), append(req.Files, *sides.Joined(&g.Files[run], pc.joined[k]))
				continue
			}
			if g.sent[run].request != s.q.mentions {
				g.sent[run] = mention{s.q.mentions, len(req.Files)}
				req.Files = append(req.Files, g.Files[run])
			}
			req.Runs = append(req.Runs, uint32(g.sent[run].index))
		}
		t := wire.WorkTask{
			Group: g.index, ID: p.ID, First: pc.first, Last: pc.last, Runs: len(pc.runs), AtHome: pc.atHome,
			Work: step.Work, Bytes: step.Bytes, Question: step.Question, Holes: pc.holes, Stored: step.Stored,
		}
		if !pc.atHome {
			t.Loose = pc.loose
			if pc.whole() {
				t.First, t.Last = 1, 0
			}
		}
		req.Tasks = append(req.Tasks, t)
	}
	return wire.WorkMethod, wire.Encode(req)
}

func (s *steps) accept(task int32, data []byte) error {
	return s.round.Steps[task].Accept(s.owners[task].job, data)
}

func (s *steps) withdraw(task int32) bool {
	p, step := s.owners[task].plan, &s.round.Steps[task]
	p.plain = p.plain || step.Stored
	p.resplit = p.resplit || p.aged || step.Stored || len(p.pieces[step.Piece].segments) > 1
	if !p.resplit {
		s.q.askHolders(s.ctx)
	}
	return p.resplit
}
