package stitch

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
)

// zigzag returns a shard with 90 points, at the times from 0 on.
func zigzag(f *testing.F) shard {
	times, values := make([]int64, 90), make([]float64, 90)
	for i := range times {
		times[i], values[i] = int64(i), float64(i*i%17)/10
	}
	return newShard(f, times, values, 1, rand.New(rand.NewPCG(3, 3)))
}

// FuzzFront gives a worker any marks, which come from a client. Whatever they are, the answer begins the fresh chart.
func FuzzFront(f *testing.F) {
	s := zigzag(f)
	f.Add(false, []byte{3, 20, 41})
	f.Add(true, []byte{0, 0, 255})
	f.Fuzz(func(t *testing.T, m4 bool, marks []byte) {
		spec := &Spec{Method: chart.LTTBTime, End: 90, Points: 12}
		if m4 {
			spec.Method = chart.M4
		}
		question := appendFlag(appendInts(nil, int(opFront)), false)
		for _, mark := range marks {
			question = appendTime(question, int64(int8(mark)))
		}
		var w Worker
		w.Part.Reset(s.runs, s.t, s.v, s.First, s.Last)
		if _, err := w.Answer(nil, spec, question); err != nil {
			t.Fatal(err)
		}
		var all columns
		all.t, all.v = w.Part.AppendPoints(nil, nil, 0, w.Part.Len())
		fresh := freshLine(spec, all)
		for i, pick := range w.picks {
			if pick.T != fresh.T[i] {
				t.Fatalf("the front is %v, and the chart %v", w.picks, fresh.T)
			}
		}
	})
}

// FuzzSketch gives the gateway any bytes as the sketch of a series' second piece.
func FuzzSketch(f *testing.F) {
	s, spec := zigzag(f), &Spec{Method: chart.LTTBTime, End: 90, Points: 30}
	pieces := []Piece{{First: 0, Last: 39, Count: 40, Exact: true}, {First: 40, Last: 89, Count: 50, Exact: true}}
	begin := func(tb testing.TB) (job *Chart, answers [2][]byte) {
		var r Round
		job = NewChart(spec, pieces, Strategy{Way: OneGuess, Margins: 100})
		job.Ask(&r)
		for i, step := range r.Steps {
			var w Worker
			w.Part.Reset(s.runs, s.t, s.v, pieces[i].First, pieces[i].Last)
			answer, err := w.Answer(nil, spec, step.Question)
			if err != nil {
				tb.Fatal(err)
			}
			answers[i] = answer
		}
		return job, answers
	}
	_, sound := begin(f)
	f.Add(sound[1])
	f.Fuzz(func(t *testing.T, second []byte) {
		if job, answers := begin(t); job.Accept(0, answers[0]) == nil && job.Accept(1, second) == nil {
			job.Ask(new(Round))
		}
	})
}
