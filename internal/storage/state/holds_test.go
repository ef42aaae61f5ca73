package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// BenchmarkHolds times the steps that keep a large group's next entry waiting, in milliseconds. Devices have 60 series,
// and post each 4 s. There are 24 s of posts in each seal, and 4 s more while it is built. Each series has expired points.
// Work that is done aside holds up nothing.
func BenchmarkHolds(b *testing.B) {
	for _, kind := range []string{"mixed", "lines"} {
		for _, devices := range []int{2500, 10000} {
			b.Run(fmt.Sprintf("%s/series=%d", kind, 60*devices), func(b *testing.B) {
				f, err := fleet.New(kind, devices, 1)
				if err != nil {
					b.Fatal(err)
				}
				g := &largeGroup{s: New(0), fleet: f, at: 1.8e18, took: map[string][]float64{}}
				g.s.CodeRows(0)
				g.post(70 * time.Second) // by then all series are known
				g.seal()
				g.spare()
				for clear(g.took); b.Loop(); {
					g.round()
				}
				for step, took := range g.took {
					b.ReportMetric(slices.Sorted(slices.Values(took))[len(took)/2], step)
				}
			})
		}
	}
}

type largeGroup struct {
	s     *State
	fleet *fleet.Fleet
	at    int64
	took  map[string][]float64

	applied func(*State) // if set, follows each entry
}

func (g *largeGroup) time(step string, do func()) {
	began := time.Now()
	do()
	g.took[step] = append(g.took[step], time.Since(began).Seconds()*1e3)
}

func (g *largeGroup) apply(entry []byte) {
	if g.s.Apply(g.s.Applied+1, 1, entry); g.applied != nil {
		g.applied(g.s)
	}
}

func (g *largeGroup) timeEntry(step string, e Entry) {
	entry := Encode(tabulated(g.s, e), nil)
	g.time(step, func() { g.apply(entry) })
}

func (g *largeGroup) round() {
	for range 6 {
		g.post(4 * time.Second)
	}
	g.checkpoint("full-checkpoint")
	g.audit("full-audit")
	sealed := g.seal()
	g.checkpoint("checkpoint")
	g.audit("audit")
	g.apply(Encode(&Begin{NestedTables: true}, nil))
	merged := sealed
	merged.Ref.ID.Job = g.s.Applied
	g.timeEntry("compact", &Compact{Job: g.s.Applied, Inputs: []cluster.FileID{sealed.Ref.ID}, Files: []manifest.Built{merged}})
	g.timeEntry("retain", g.retain())
	g.timeEntry("tidy", &Tidy{Floor: g.s.Applied})
}

func (g *largeGroup) retain() *Retain {
	const kept = 40e9
	return &Retain{Rules: []Rule{{KeepFrom: g.at - kept, KeepNanos: kept, Parsed: true}}, Spares: true, Checked: g.s.Applied}
}

// spare gives each series a spared value and a lost span, as it has once its first points have expired.
func (g *largeGroup) spare() {
	g.apply(Encode(&KeepLosses{}, nil))
	g.apply(Encode(g.retain(), nil))
	entry := &Spare{Checked: g.s.Applied, Spans: true}
	for _, r := range g.s.index.series {
		last := r.keepFrom - 1 - int64(r.id)
		lost := retention.Lost{}.With(retention.Spans{{First: last - 1e9, Last: last}})
		entry.Found = append(entry.Found, Found{r.id, r.keepFrom, retention.Value{Has: true, T: last, V: 1}, lost})
	}
	if g.apply(Encode(entry, nil)); g.s.sparings.values < len(entry.Found)*9/10 { // a device in an outage has died
		panic("the values were not spared")
	}
}

func (g *largeGroup) checkpoint(step string) {
	var snapshot func() []byte
	g.time(step, func() { snapshot = g.s.Freeze() })
	g.time(step+"-aside", func() { snapshot() })
}

func (g *largeGroup) audit(step string) {
	g.timeEntry(step, &Audit{})
	g.time(step+"-aside", func() {
		for g.s.Hash() {
		}
	})
}

func (g *largeGroup) seal() manifest.Built {
	g.apply(Encode(&Begin{Seal: true, NestedTables: true}, nil))
	job := g.s.Applied
	built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}}}
	_ = g.s.EachUnsealed(job, nil, func(c Column) error {
		built.Runs = append(built.Runs, manifest.RunInfo{Series: c.Series, Count: uint32(len(c.T)), First: c.T[0], Last: c.T[len(c.T)-1]})
		return nil
	})
	built.Runs = manifest.JoinRuns(built.Runs)
	for g.s.PlanSeal() {
	}
	g.post(4 * time.Second)
	g.timeEntry("seal", &Seal{Job: job, Files: []manifest.Built{built}})
	return built
}

// post has each device send the points of the next period.
func (g *largeGroup) post(period time.Duration) {
	const devicesInPart = 10
	var (
		lines   fleet.LineWriter
		parser  lineproto.Parser
		builder batch.Builder
		text    []byte
	)
	for first := 0; first < g.fleet.Devices(); first += devicesInPart {
		text = text[:0]
		for d := range devicesInPart {
			text, _ = lines.Append(text, g.fleet, first+d, g.at, g.at+int64(period))
		}
		builder.Reset()
		parser.Reset(&builder, new(batch.Report), lineproto.Options{})
		parser.Parse(text, true)
		builder.ListFields()
		part := builder.Split(1)[0]
		l, _ := g.s.Lookups(part.Data, nil)
		g.apply(l.Encode(l.Write(WriteID{Low: g.s.Applied}, nil), part.Data))
	}
	g.at += int64(period)
}
