//go:build linux

// Command cells measures what placing devices by their farm gains, and what it costs, on real nodes of one core each.
//
//	go run ./cells -dir /var/tmp/six  -nodes 6 PROGRAM
//	go run ./cells -dir /var/tmp/hash -nodes 96 PROGRAM
//	go run ./cells -dir /var/tmp/farm -nodes 96 -place-by farm PROGRAM
//	go run ./cells -dir /var/tmp/hash -nodes 96 -place-by farm PROGRAM     # turns it on, and times that
//
// A label that no device has gives cells without a label. All clusters get the same boards, so their digests must be equal.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/fleet"
)

var (
	dir     = flag.String("dir", "", "where the cluster lies; it is loaded if that does not exist")
	nodes   = flag.Int("nodes", 6, "nodes")
	groups  = flag.Int("groups", 0, "groups, if not as many as suit the nodes")
	port    = flag.Int("port", 27400, "their first port")
	placeBy = flag.String("place-by", "", "the label")
	farms   = flag.Int("farms", 200, "farms, of which every 16th has 200 turbines and the others 10 to 70")
	days    = flag.Int("days", 35, "of history, at a point a minute")
	boards  = flag.Int("boards", 24, "of each kind")
	seed    = flag.Uint64("seed", 1, "of the boards")
	crowd   = flag.Int("crowd", 16, "dashboards in flight while one farm is popular")
	trials  = flag.String("trials", "cold,boards,popular,repair", "which to run")
)

const (
	boardLines = 200
	deadAfter  = 10 * time.Second
)

var (
	ctx = context.Background()
	end = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
)

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}

// site is a cluster and its fleet.
type site struct {
	*local.Cluster
	signals  *fleet.Fleet
	turbines [][]int // by farm
	farmOf   []int
}

func main() {
	flag.Parse()
	if *dir == "" || flag.NArg() != 1 {
		log.Fatal("usage: cells -dir DIR PROGRAM")
	}
	s, sizes := new(site), rand.New(rand.NewPCG(1, 1))
	for farm := range *farms {
		size := 10 + sizes.IntN(1+sizes.IntN(61))
		if s.turbines = append(s.turbines, nil); farm%16 == 0 {
			size = boardLines
		}
		for range size {
			s.turbines[farm], s.farmOf = append(s.turbines[farm], len(s.farmOf)), append(s.farmOf, farm)
		}
	}
	s.signals = get(fleet.New("sparse", len(s.farmOf), 7))
	options := local.Options{
		Binary: flag.Arg(0), Nodes: *nodes, Groups: *groups, Dir: *dir, Port: *port, Memory: 1 << 30,
		Args: []string{"--cores", "1", "--dead-after", deadAfter.String()},
	}
	_, absent := os.Stat(*dir)
	if absent != nil {
		options.PlaceBy = *placeBy
	}
	s.Cluster = get(local.Start(ctx, options))
	defer func() { s.Stop() }()
	if absent != nil {
		s.load()
	}
	turned := get(s.Admin(0).Placement(ctx, nil)).Label != *placeBy
	if turned {
		s.report("turn on", s.turnOn())
	}
	if s.report("disks", s.settle()); absent != nil || turned { // so that the caches are empty
		s.Stop()
		s.Cluster = get(local.Start(ctx, options))
	}
	run := map[string]func(){"cold": s.cold, "boards": s.boards, "popular": s.popular, "repair": s.repair}
	for name := range strings.FieldsFuncSeq(*trials, func(c rune) bool { return c == ',' }) {
		run[name]()
	}
}

func (s *site) report(trial, result string) {
	fmt.Printf("%d/%s %s: %s\n", *nodes, *placeBy, trial, result)
}

func (s *site) name(turbine int) client.Series {
	return client.Series{Name: "power", Labels: map[string]string{"farm": fmt.Sprint("F", s.farmOf[turbine]), "turbine": fmt.Sprint(turbine)}}
}

func (s *site) points(turbine int) ([]int64, []float64) {
	return s.signals.Append(nil, nil, turbine, end.AddDate(0, 0, -*days).UnixNano(), end.UnixNano())
}

// connect returns a client of so many nodes, from all over the cluster.
func (s *site) connect(gateways int) *client.Client {
	var urls []string
	for i := range min(gateways, *nodes) {
		urls = append(urls, s.URLs()[i**nodes/min(gateways, *nodes)])
	}
	return get(client.New(client.Config{URLs: urls, RetryFor: 5 * time.Minute}))
}

func (s *site) load() {
	const writers = 12
	c, began := s.connect(16), time.Now()
	must(sched.Each(sched.Real, writers, writers, func(i int) error {
		w := c.NewBulkWriter(ctx, client.BulkOptions{InFlight: 2})
		for turbine := i * len(s.farmOf) / writers; turbine < (i+1)*len(s.farmOf)/writers; turbine++ {
			t, v := s.points(turbine)
			must(w.Add(s.name(turbine), t, v))
		}
		_, err := w.Close()
		return err
	}))
	must(c.Seal(ctx))
	s.report("load", fmt.Sprintf("%d turbines in %.0f s", len(s.farmOf), time.Since(began).Seconds()))
}

func atRest(s *admin.Status) bool {
	return len(s.Problems) == 0 && s.Moving+s.UnsummedFiles+s.UnfinishedBytes == 0 && !s.Placement.Transferring && s.Placement.WaitingGroups == 0
}

// settle waits until nothing has moved for longer than two weighings, and describes the disks.
func (s *site) settle() string {
	began := time.Now()
	for busy := began; ; time.Sleep(500 * time.Millisecond) {
		status := get(s.Admin(0).Status(ctx))
		var surplus int64 // as in files that merges have replaced
		var sizes []float64
		for _, n := range status.Nodes {
			surplus, sizes = surplus+n.Bytes, append(sizes, float64(n.Bytes))
		}
		var series int
		for _, g := range status.Replicas {
			surplus, series = surplus-3*g.FileBytes, series+int(g.Series)
		}
		if !atRest(status) || float64(surplus) > sum(sizes)/50 || series > len(s.farmOf) {
			busy = time.Now()
		} else if busy.Equal(began) || time.Since(busy) > 30*time.Second {
			return fmt.Sprintf("%.0f MiB, fullest %.2f of the mean, at rest after %.0f s", sum(sizes)/(1<<20), slices.Max(sizes)*float64(*nodes)/sum(sizes), busy.Sub(began).Seconds())
		}
	}
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
