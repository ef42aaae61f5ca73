// Command sharing measures a cache of workers' answers, which Shardline does not have.
//
// An answer depends only on its question, the bucket grid and a slice file that never changes, so such a
// cache is safe. Here one chart is refreshed every 10 s over a range that slides and keeps its length.
package main

import (
	"fmt"
	"log"
	"time"

	"github.com/shardline/shardline/experiments/internal/signals"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	day       = 24 * time.Hour
	refreshes = 360
)

// key is all that an answer depends on. The range matters only to a piece that it cuts, and to m4's grid.
type key struct {
	shard               int
	first, last, origin int64
	question            string
}

type viewer struct {
	signal      *signals.Signal
	shards      []signals.Shard
	worker      stitch.Worker
	cache       map[key][]byte // nil for none
	work, saved int
}

func main() {
	fmt.Println("signal       method     range  work saved  µs uncached  µs cached")
	for _, name := range []string{"walk", "vibration_1"} {
		signal, err := signals.Generate(name)
		if err != nil {
			log.Fatal(err)
		}
		shards, err := signal.Cut(13)
		if err != nil {
			log.Fatal(err)
		}
		for _, method := range []chart.Method{chart.LTTBTime, chart.LTTB, chart.M4} {
			for _, days := range []int{1, 7, 30, 89} {
				plain := &viewer{signal: signal, shards: shards}
				shared := &viewer{signal: signal, shards: shards, cache: map[key][]byte{}}
				before, after := plain.watch(method, days), shared.watch(method, days)
				fmt.Printf("%-12s %-9s %4d d %10.0f%% %12d %10d\n",
					name, method, days, 100*float64(shared.saved)/float64(shared.work), before.Microseconds(), after.Microseconds())
			}
		}
	}
}

// watch returns the mean time of a refresh.
func (v *viewer) watch(method chart.Method, days int) time.Duration {
	began := time.Now()
	for i := range int64(refreshes) {
		end := signals.End - (refreshes-i)*int64(10*time.Second)
		if err := v.refresh(&stitch.Spec{Method: method, Start: end - int64(days)*int64(day), End: end, Points: chart.DefaultPoints}); err != nil {
			log.Fatal(err)
		}
	}
	return time.Since(began) / refreshes
}

func (v *viewer) refresh(spec *stitch.Spec) error {
	pieces, firstShard := v.signal.Pieces(v.shards, spec)
	job := stitch.NewChart(spec, pieces, stitch.Strategy{})
	for {
		var round stitch.Round
		job.Ask(&round)
		if len(round.Steps) == 0 {
			return nil
		}
		for _, step := range round.Steps {
			piece := pieces[step.Piece]
			k := key{shard: firstShard + step.Piece, first: piece.First, last: piece.Last, question: string(step.Question)}
			if spec.Method == chart.M4 {
				k.origin = spec.Start
			}
			answer, hit := v.cache[k]
			v.work += step.Work
			if hit {
				v.saved += step.Work
			} else {
				var err error
				v.worker.Part.Reset(v.shards[k.shard].Runs, nil, nil, piece.First, piece.Last)
				answer, err = v.worker.Answer(nil, spec, step.Question)
				if err != nil {
					return err
				}
				if v.cache != nil {
					v.cache[k] = answer
				}
			}
			if err := job.Accept(step.Piece, answer); err != nil {
				return err
			}
		}
	}
}
