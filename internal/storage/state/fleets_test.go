package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const fleetDevices = 500

// BenchmarkFleets times each step of 128 seconds' posts, of 0.8 s each, from 500 devices, with plain rows, and with those of live and late points at cluster version 7. The figures are
// nanoseconds or bytes a point. A chart reads one series of each of 200 devices, or all series of three.
func BenchmarkFleets(b *testing.B) {
	for _, kind := range []string{"mixed", "scada", "wide", "lines"} {
		for _, rows := range []string{"plain", "live", "late"} {
			b.Run(fmt.Sprintf("%s/rows=%v", kind, rows), func(b *testing.B) {
				f, err := fleet.New(kind, fleetDevices, 1)
				if err != nil {
					b.Fatal(err)
				}
				for b.Loop() {
					run := fleetRun{s: New(0), took: map[string]time.Duration{}, points: map[string]int{}}
					run.write(f, rows)
					b.ReportMetric(float64(run.s.HeadBytes)/float64(run.s.HeadPoints), "head-B")
					b.ReportMetric(float64(run.partBytes)/float64(run.s.HeadPoints), "part-B")
					b.ReportMetric(float64(run.logBytes)/float64(run.s.HeadPoints), "log-B")
					run.chart(b, f)
					run.seal()
					for step, took := range run.took {
						b.ReportMetric(float64(took)/float64(run.points[step]), step)
					}
				}
			})
		}
	}
}

type fleetRun struct {
	s      *State
	took   map[string]time.Duration
	points map[string]int

	partBytes, logBytes int
}

func (r *fleetRun) time(step string, points int, do func()) {
	began := time.Now()
	do()
	r.took[step], r.points[step] = r.took[step]+time.Since(began), r.points[step]+points
}

func (r *fleetRun) apply(entry []byte) { r.s.Apply(r.s.Applied+1, 1, entry) }

func (r *fleetRun) write(f *fleet.Fleet, rows string) {
	const start, devicesInPart = 1.8e18, 10
	if rows != "plain" {
		r.s.CodeRows(map[string]int64{"live": 0, "late": math.MaxInt64}[rows])
	}
	var (
		lines   fleet.LineWriter
		parser  lineproto.Parser
		builder batch.Builder
		text    []byte
		part    batch.Part
		entry   []byte
	)
	for at, step := int64(start-70e9), int64(70e9); at < start+128e9; at, step = at+step, 8e8 {
		if at == start { // by now all series are known
			r.seal()
			clear(r.took)
			clear(r.points)
			r.partBytes, r.logBytes = 0, 0
		}
		for first := 0; first < fleetDevices; first += devicesInPart {
			text = text[:0]
			for d := range devicesInPart {
				text, _ = lines.Append(text, f, first+d, at, at+step)
			}
			builder.Reset()
			parser.Reset(&builder, new(batch.Report), lineproto.Options{})
			r.time("parse", 0, func() { parser.Parse(text, true) })
			r.points["parse"] += builder.Points()
			if rows != "plain" {
				builder.ListFields()
			}
			r.time("split", builder.Points(), func() { part = builder.Split(1)[0] })
			r.time("check", part.Points, func() {
				l, _ := r.s.Lookups(part.Data, nil)
				entry = l.Encode(l.Write(WriteID{Low: r.s.Applied}, nil), part.Data)
			})
			r.partBytes, r.logBytes = r.partBytes+len(part.Data), r.logBytes+len(entry)
			r.time("apply", part.Points, func() { r.apply(entry) })
		}
	}
}

func (r *fleetRun) chart(b *testing.B, f *fleet.Fleet) {
	var arena Arena
	rng := rand.New(rand.NewPCG(1, 1))
	read := func(step string, ids []uint32) {
		slices.Sort(ids)
		var reading *Reading
		r.time(step, 0, func() {
			var err error
			if reading, _, err = r.s.Read(r.s.Applied, &Selection{IDs: slices.Compact(ids), Last: math.MaxInt64, Arena: &arena}); err != nil {
				b.Fatal(err)
			}
		})
		for _, view := range reading.Views {
			r.points[step] += len(view.T)
		}
	}
	all := r.s.index.series
	for range 200 {
		var across, along []uint32
		for range 200 {
			across = append(across, all[rng.IntN(len(all))].id)
		}
		for len(along) < 2*f.Fields()+1 {
			for _, of := range all[rng.IntN(len(all))].device.series {
				along = append(along, of.id)
			}
		}
		read("chart-across", across)
		read("chart-along", along)
	}
}

func (r *fleetRun) seal() {
	points := int(r.s.HeadPoints)
	r.apply(Encode(&Begin{Seal: true}, nil))
	job := r.s.Applied
	r.time("columns", points, func() { _ = r.s.EachUnsealed(job, nil, func(Column) error { return nil }) })
	r.time("drop", points, func() { r.apply(Encode(&Seal{Job: job}, nil)) })
}
