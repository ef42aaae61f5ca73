package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
)

// A series' newest runs have no levels yet, and may lie on other nodes. A replica borrows them, which moves far less than
// the gateway's second round would. It does so once, as they then join the kept line.
const (
	// borrowTime lets a silent holder be passed over. Lines that still lack a run are then left to the gateway.
	borrowTime = tuning.PingAfter + tuning.PingPatience + 15*time.Millisecond
	// longestLoan is in bytes, by a guess. A holder lends a run that is up to lenience times as long as guessed.
	longestLoan, lenience = 64 << 10, 10
	loanWork              = 100
)

// loan is a run that a drawing lacks.
type loan struct {
	file    *cluster.FileRef
	series  uint32
	bytes   int // a guess
	drawing *drawing
	run     int // its index there
}

func (w *Worker) mayBorrow(l *loan) bool {
	return l.bytes <= longestLoan && !slices.Contains(l.file.Holders, w.cfg.Net.Self()) && !l.file.Offloaded()
}

// borrow gives the drawings of one call those of their runs that come in time.
func borrow(ctx context.Context, loans []loan) {
	if len(loans) == 0 {
		return
	}
	w := loans[0].drawing.worker
	ctx, cancel := w.rt.WithTimeout(ctx, borrowTime)
	defer cancel()
	nodes, tasks := w.lenders.NewSession(nil), make([]scatter.Task, 0, len(loans))
	loans = slices.DeleteFunc(loans, func(l loan) bool { return nodes.BestHealth(l.file.Holders) > liveness.Shunned })
	for _, l := range loans {
		tasks = append(tasks, scatter.Task{Sites: scatter.AnyOf(l.file.Holders), Work: wire.WorkTime(loanWork)})
	}
	_ = nodes.Run(ctx, borrowing(loans), tasks) // the gateway will meet any error again
	w.borrowCalls.Add(float64(nodes.Calls))
}

// borrowing is the scatter.Exchange of some loans.
type borrowing []loan

func (borrowing) Withdraw(int32) bool { return true }

func (b borrowing) Request(node cluster.NodeID, tasks []int32) func(context.Context) (*scatter.Reply, error) {
	w, turn := b[0].drawing.worker, b[0].drawing.turn
	req, files := wire.WorkRequest{Ticket: b[0].drawing.of.req.Ticket}, map[*cluster.FileRef]int{}
	req.Ticket.Age, req.Ticket.Tab = w.rt.Now()-turn.born, wire.Tab{}
	for _, i := range tasks {
		l := &b[i]
		if _, named := files[l.file]; !named {
			files[l.file], req.Files = len(req.Files), append(req.Files, *l.file)
		}
		req.Runs = append(req.Runs, uint32(files[l.file]))
		req.Tasks = append(req.Tasks, wire.WorkTask{ID: l.series, Runs: 1, Work: loanWork, Bytes: l.bytes})
	}
	body := wire.Encode(&req)
	return func(ctx context.Context) (*scatter.Reply, error) {
		reply, _, err := w.cfg.Endpoint.Call(ctx, node, wire.LendMethod, body)
		if err != nil {
			return nil, err
		}
		if len(reply.Results) != len(tasks) {
			return nil, fmt.Errorf("got %d runs, want %d", len(reply.Results), len(tasks))
		}
		for k := range reply.Results { // each copy is dropped by itself
			reply.Results[k].Data = slices.Clone(reply.Results[k].Data)
		}
		wire.Recycle(reply.Buffers)
		return &scatter.Reply{
			Report:  &scatter.Report{Took: reply.Took, Waited: reply.Waited, Load: reply.Load},
			Arrived: func() { turn.used.Add(int64(reply.Used)) },
			Accept: func(k int) error {
				l, r := &b[tasks[k]], &reply.Results[k]
				if r.Err != nil {
					return scatter.Refuse(r.Err)
				}
				l.drawing.copies[l.run] = w.cfg.Caches.Runs.Keep(l.file, l.series, r.Data)
				return nil
			},
		}, nil
	}
}

// lend appends a slice file with the one run of a task, or nothing if that is far longer than was guessed.
func lend(dst []byte, t *wire.WorkTask, s *scratch, load func() error) ([]byte, error) {
	if err := load(); err != nil {
		return dst, err
	}
	data, err := s.runs[0].Extract(lenience * t.Bytes)
	return append(dst, data...), err
}
