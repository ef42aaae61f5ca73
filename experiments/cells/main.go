//go:build linux

// Command cells measures how a cluster scales when devices are placed by their farm, and what that costs.
//
//	go run ./cells -dir /var/tmp/six  -nodes 6 PROGRAM
//	go run ./cells -dir /var/tmp/hash -nodes 96 PROGRAM
//	go run ./cells -dir /var/tmp/farm -nodes 96 -place-by farm PROGRAM
//	go run ./cells -dir /var/tmp/hash -nodes 96 -place-by farm PROGRAM     # turns it on, and times that
//
// On separate machines, each runs the same command at once, with -machines and its own -index. experiments/README.md has more.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/node/local"
)

var (
	dir      = flag.String("dir", "", "where the cluster lies; it is loaded if that does not exist")
	nodes    = flag.Int("nodes", 6, "nodes")
	cores    = flag.Int("cores", 1, "of each node, which has as many GiB of memory")
	groups   = flag.Int("groups", 0, "groups, if not as many as suit the nodes")
	port     = flag.Int("port", 12400, "the nodes' first port")
	machines = flag.String("machines", "", "the names of all machines, with commas: the nodes', and then at least one for dashboards")
	index    = flag.Int("index", 0, "this machine's place among them")
	placeBy  = flag.String("place-by", "", "the label; one that no device has gives cells without a label")
	farms    = flag.Int("farms", 200, "farms, of which every 16th has 200 turbines and the others 10 to 70; boards and capacity need 20")
	alike    = flag.Bool("alike", false, "give every farm 200 turbines")
	fields   = flag.Int("fields", 1, "of each turbine")
	days     = flag.Int("days", 35, "of history, at a point a minute")
	seed     = flag.Uint64("seed", 1, "of the boards; clusters with the same fleet and seed must print the same digests")
	boards   = flag.Int("boards", 60, "of each kind, and ten times as many on the grid")
	crowd    = flag.Int("crowd", 3, "dashboards in flight for each core of the nodes, to find their capacity")
	rate     = flag.Float64("rate", 2, "dashboards a second for each core, while one farm is popular")
	period   = flag.Duration("period", 20*time.Second, "of each load")
	warmUp   = flag.Duration("warm-up", time.Minute, "before the first")
	patience = flag.Duration("patience", 24*time.Hour, "after which the trials begin, though the cluster is not at rest")
	trials   = flag.String("trials", "disks,cold,boards,capacity,popular,repair", "which to run; boards needs one host, and so do burst and classes, which go alone")
)

const deadAfter = 30 * time.Second

var ctx = context.Background()

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func wanted(trial string) bool { return slices.Contains(strings.Split(*trials, ","), trial) }

func report(trial, format string, args ...any) {
	fmt.Printf("%d/%s %s: %s\n", *nodes, *placeBy, trial, fmt.Sprintf(format, args...))
}

func main() {
	flag.Parse()
	if *dir == "" || flag.NArg() < 1 || *farms < 1 || *farms < 20 && (wanted("boards") || wanted("capacity")) {
		log.Fatal("usage: cells -dir DIR PROGRAM; see -help")
	}
	if _, absent := os.Stat(*dir); wanted("burst") || wanted("classes") {
		if absent != nil {
			rushOneFarm(true)
		}
		rushOneFarm(false)
	} else if *machines == "" {
		onOneHost(absent != nil)
	} else {
		onAMachine(absent != nil)
	}
}

func onOneHost(empty bool) {
	options := local.Options{
		Binary: flag.Arg(0), Nodes: *nodes, Groups: *groups, Dir: *dir, Port: *port, Memory: int64(*cores) << 30,
		Args: []string{"--cores", fmt.Sprint(*cores), "--dead-after", deadAfter.String()},
	}
	if empty {
		options.PlaceBy = *placeBy
	}
	s := &site{farmland: newFarmland(), host: get(local.Start(ctx, options)), generators: 1}
	defer func() { s.host.Stop() }()
	if s.urls = s.host.URLs(); empty {
		s.load()
	}
	if turned := s.prepare(); (empty || turned) && wanted("cold") {
		s.host.Stop()
		s.host = get(local.Start(ctx, options))
	}
	start := s.lead()
	var faults sync.WaitGroup
	for i, n := range s.host.Nodes() {
		faults.Go(func() { s.suffer(start, n.Dir, func(sig os.Signal) error { return s.host.Signal(i, sig) }) })
	}
	s.generate(start)
	faults.Wait()
}

// prepare brings the cluster to rest under its label, and reports whether that was another.
func (s *site) prepare() (turned bool) {
	turned = s.status().Placement.Label != *placeBy
	if s.settle(turned || wanted("disks")); turned {
		s.changed = true
		s.turnOn()
	}
	return turned
}

// lead runs the trials that take one generator, and returns when the others are to begin.
func (s *site) lead() time.Time {
	if wanted("cold") {
		s.cold()
	}
	if wanted("boards") && s.host != nil {
		s.boards()
	}
	return time.Now()
}
