// Command anchors compares ways for a shard to cope with not knowing its first anchor: each
// stitch.Way. It runs the real protocol and kernel in one process.
//
// A dashboard here is 200 different ranges of one 90-day signal, to 1,500 points each. Its CPU time is
// the least of a few runs on one core. Its wall time has a sleep in each round, and the work on 8 cores.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/experiments/internal/signals"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

var spare = flag.Int("spare", 70_000, "bytes that each series may spend on guesses beyond its bill")

// line is one series of the dashboard.
type line struct {
	spec   stitch.Spec
	pieces []stitch.Piece
	job    *stitch.Chart
	round  stitch.Round
	bytes  int
}

type outcome struct {
	rounds, steps, bytes int
	cpu, wall            time.Duration
}

func main() {
	names := flag.String("signals", strings.Join(signals.Names, ","), "the signals to try")
	count := flag.Int("slices", 13, "slices in each series")
	series := flag.Int("series", 200, "series in the dashboard")
	roundTrip := flag.Duration("round-trip", 2*time.Millisecond, "the network's delay, for the wall time")
	flag.Parse()
	fmt.Println("signal          way       rounds   steps     MB  CPU ms  wall ms")
	for name := range strings.SplitSeq(*names, ",") {
		signal, err := signals.Generate(name)
		if err != nil {
			log.Fatal(err)
		}
		shards, err := signal.Cut(*count)
		if err != nil {
			log.Fatal(err)
		}
		lines := dashboard(signal, shards, *series)
		for i, wayName := range []string{"relay", "1 guess", "2 guesses"} {
			way := stitch.Way(i)
			o := run(lines, shards, way, 1, 0)
			for range 2 {
				o.cpu = min(o.cpu, run(lines, shards, way, 1, 0).cpu)
			}
			wall := run(lines, shards, way, 8, *roundTrip).wall
			fmt.Printf("%-15s %-9s %6d %7d %6.1f %7.1f %8.1f\n",
				name, wayName, o.rounds, o.steps, float64(o.bytes)/1e6, o.cpu.Seconds()*1e3, wall.Seconds()*1e3)
		}
	}
}

// dashboard returns ranges that begin in the first shard and end in the last.
func dashboard(s *signals.Signal, shards []signals.Shard, series int) []line {
	rng := rand.New(rand.NewPCG(1, 1))
	lines := make([]line, series)
	for i := range lines {
		l, margin := &lines[i], shards[0].To/2
		l.spec = stitch.Spec{Method: chart.LTTB, Start: s.T[rng.IntN(margin)], End: s.T[len(s.T)-1-rng.IntN(margin)], Points: chart.DefaultPoints}
		l.pieces, _ = s.Pieces(shards, &l.spec)
	}
	return lines
}

func run(lines []line, shards []signals.Shard, way stitch.Way, cores int, roundTrip time.Duration) (o outcome) {
	began, used := time.Now(), cpuTime()
	for i := range lines {
		l := &lines[i]
		l.job, l.bytes = stitch.NewChart(&l.spec, l.pieces, stitch.Strategy{Way: way, SpareBytes: *spare}), 0
	}
	workers := make([]stitch.Worker, cores)
	answers := make([][]byte, cores)
	for {
		steps := 0
		for i := range lines {
			l := &lines[i]
			l.round.Steps = l.round.Steps[:0]
			l.job.Ask(&l.round)
			steps += len(l.round.Steps)
		}
		if steps == 0 {
			break
		}
		o.rounds, o.steps = o.rounds+1, o.steps+steps
		time.Sleep(roundTrip)
		err := sched.Each(sched.Real, cores, cores, func(core int) (err error) {
			for i := core; i < len(lines) && err == nil; i += cores {
				answers[core], err = lines[i].answer(&workers[core], shards, answers[core])
			}
			return err
		})
		if err != nil {
			log.Fatal(err)
		}
	}
	for i := range lines {
		o.bytes += lines[i].bytes
	}
	o.wall, o.cpu = time.Since(began), cpuTime()-used
	return o
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// answer does the line's steps of this round. It takes their memory from buf, and returns the rest.
func (l *line) answer(w *stitch.Worker, shards []signals.Shard, buf []byte) ([]byte, error) {
	for _, step := range l.round.Steps {
		if cap(buf) < 32<<10 {
			buf = make([]byte, 0, 256<<10)
		}
		piece := &l.pieces[step.Piece]
		w.Part.Reset(shards[step.Piece].Runs, nil, nil, piece.First, piece.Last)
		answer, err := w.Answer(buf, &l.spec, step.Question)
		if err == nil {
			err = l.job.Accept(step.Piece, answer)
		}
		if err != nil {
			return nil, err
		}
		buf, l.bytes = answer[len(answer):], l.bytes+len(step.Question)+len(answer)
	}
	return buf, nil
}
