package main

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// history is a series in files of one window each.
type history struct {
	files                    [][]byte
	first, last              int64
	points, bytes, tierBytes int
	sifting                  time.Duration
	worker                   stitch.Worker
}

func store(t []int64, v []float64) *history {
	h := &history{first: t[0], last: t[len(t)-1], points: len(t)}
	for len(t) > 0 {
		length := *window * day
		n := slice.Search(t, origin+((t[0]-origin)/length+1)*length)
		b := slice.Builder{Format: *format}
		if *shared >= 0 {
			from := min(*shared, n-1)
			b.Add(0, t[from:n], make([]float64, n-from))
		}
		b.Add(1, t[:n], v[:n])
		data := b.Finish()
		if began, size := time.Now(), len(data); !*plain {
			data = must(sift.File(context.Background(), data))
			h.sifting, h.tierBytes = h.sifting+time.Since(began), h.tierBytes+len(data)-size
		}
		h.files, h.bytes, t, v = append(h.files, data), h.bytes+len(data), t[n:], v[n:]
	}
	return h
}

// draw makes a chart with each file as a piece.
func (h *history) draw(spec *stitch.Spec, cold bool) (cost tally) {
	var runs []slice.Run
	var disks []*disk
	var pieces []stitch.Piece
	for _, data := range h.files {
		file := must(slice.Open(data))
		run := must(file.Run(1))
		first, last := run.Span()
		if last < spec.Start || first >= spec.End {
			continue
		}
		if cold {
			disks = append(disks, newDisk(data, &cost))
			*file = file.With(disks[len(disks)-1])
		}
		runs = append(runs, run)
		pieces = append(pieces, stitch.Piece{
			First: max(first, spec.Start), Last: min(last, spec.End-1), Count: int64(run.Len()), Exact: first >= spec.Start && last < spec.End,
		})
	}
	jobs := []stitch.Job{stitch.NewChart(spec, pieces, stitch.Strategy{Way: stitch.WayFor(len(pieces), 200, 16), SpareBytes: 1 << 14})}
	if spec.GapNanos > 0 {
		jobs = append(jobs, stitch.NewGaps(spec, pieces))
	}
	for len(jobs) > 0 {
		var round stitch.Round
		jobs[0].Ask(&round)
		longest := 0
		for _, step := range round.Steps {
			cost.waits = 0
			p, w := pieces[step.Piece], &h.worker
			if cold && *churn {
				clear(disks[step.Piece].states)
			}
			w.Part.Reset(runs[step.Piece:step.Piece+1], nil, nil, p.First, p.Last)
			must(0, jobs[0].Accept(step.Piece, must(w.Answer(nil, spec, step.Question))))
			longest = max(longest, cost.waits)
			m := w.Part.Misses()
			cost.edge, cost.mean, cost.whole = cost.edge+m.Edge+m.Times, cost.mean+m.Mean, cost.whole+m.Whole
		}
		cost.chain += longest
		for _, d := range disks {
			d.arrive()
		}
		if len(round.Steps) == 0 {
			jobs = jobs[1:]
		}
	}
	return cost
}
