//go:build linux

package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/tools/fleet"
)

var (
	bursts    = flag.String("bursts", "200,200,200", "the dashboards of each, three quarters of them of one farm; a period's calm has 0.15 times as many each second")
	turbines  = flag.Int("turbines", 4, "of each farm in the trials burst and classes, with 60 sensors each")
	window    = flag.Duration("window", 24*time.Hour, "of storage in those trials, which have four of history")
	loadSpace = flag.Float64("load-space", 300, "MiB of replaced files, above which the next window waits")
)

const burstLasts = 5 * time.Second

// boardClass is one of the large target's, whose windows are weeks.
type boardClass struct {
	length         time.Duration
	lines, percent int // of no lines, the width is drawn
}

func boardClasses() []boardClass {
	const day = 24 * time.Hour
	return []boardClass{{time.Hour, 0, 35}, {day, 0, 39}, {max(2*day, *window), 0, 10}, {4 * *window, 0, 11}, {4 * *window, boardLines, 5}}
}

func (c boardClass) String() string {
	return fmt.Sprint(c.length.Hours(), "h", map[bool]string{true: "-wide"}[c.lines > 0])
}

// estate is a farm of dense series in each cell. It is saved beside the cluster.
type estate struct {
	Farms      []string
	Start, End time.Time

	*site
	signals *fleet.Fleet
	cells   [][]int // their nodes, in the order of the farms
}

// rushOneFarm runs the trials burst and classes, which have a fleet of their own. If the cluster is empty, it only loads that.
func rushOneFarm(empty bool) {
	options := local.Options{
		Binary: flag.Arg(0), Nodes: *nodes, Groups: *nodes / 3, Dir: *dir, Port: *port, Memory: 384 << 20, PlaceBy: "farm", Slice: *window,
		Args: append([]string{"--cores", "1", "--cache", "64MiB"}, flag.Args()[1:]...),
	}
	if empty { // which takes more memory and cores
		options.Memory, options.Args = 1<<30, []string{"--cores", fmt.Sprint(max(1, runtime.NumCPU()/8))}
	}
	e := &estate{site: &site{host: get(local.Start(ctx, options)), generators: 1}}
	defer e.host.Stop()
	e.urls, e.signals = e.host.URLs(), get(fleet.New("mix", *nodes/6**turbines, 7))
	saved := filepath.Join(*dir, "estate.json")
	if !empty {
		must(json.Unmarshal(get(os.ReadFile(saved)), e))
	}
	if e.findCells(); empty {
		e.load()
		e.settle(true)
		must(os.WriteFile(saved, get(json.Marshal(e)), 0o600))
		return
	}
	e.await(func(status *admin.Status) bool { return len(status.Problems) == 0 })
	e.End = e.End.Add(2 * time.Minute) // so that each series has a head
	e.write(e.End.Add(-2 * time.Minute))
	must(os.WriteFile(saved, get(json.Marshal(e)), 0o600))
	e.pin()
	evict()
	if wanted("classes") {
		e.classes()
	}
	for i, size := range strings.Split(*bursts, ",") {
		if wanted("burst") {
			e.burst(i, get(strconv.Atoi(size)))
		}
	}
}

// findCells also names the farms, if they are new.
func (e *estate) findCells() {
	var t *cluster.Topology
	places := map[cluster.NodeID]int{}
	for i, n := range e.host.Nodes() {
		self, topology, err := control.LoadTopology(vfs.Default, filepath.Join(n.Dir, control.TopologyFile))
		must(err)
		places[self], t = i, topology
	}
	cellOf := func(labels map[string]string) int { return placement.CellOf(t, t.Homes().Of(series.NewDevice(labels))) }
	for n := 0; len(e.Farms) < *nodes/6; n++ {
		if farm := fmt.Sprint("F", n); cellOf(map[string]string{"farm": farm}) == len(e.Farms) {
			e.Farms = append(e.Farms, farm)
		}
	}
	var homes []int
	for i := 0; i < e.signals.Len(); i += e.signals.Fields() {
		homes = append(homes, cellOf(e.name(i).Labels))
	}
	report("cells", "of each turbine: %v", homes)
	for trios := range slices.Chunk(t.Cells.Trios, 2) {
		var cell []int
		for _, id := range slices.Concat(trios...) {
			cell = append(cell, places[id])
		}
		e.cells = append(e.cells, cell)
	}
}

func (e *estate) name(i int) client.Series {
	turbine := i / e.signals.Fields()
	return client.Series{Name: fmt.Sprint("s", i%e.signals.Fields()), Labels: map[string]string{"farm": e.Farms[turbine / *turbines], "turbine": fmt.Sprint(turbine)}}
}

// load goes window by window, as merges take three times the space of what they have yet to finish.
func (e *estate) load() {
	last, c := time.Now().Truncate(time.Hour).Add(-2*time.Hour), e.connect(0, 1, time.Minute)
	defer c.Close()
	e.Start, e.changed = last.Add(-4**window), true
	for e.End = e.Start; e.End.Before(last); {
		from := e.End
		if e.End = time.Unix(0, (cluster.WindowOf(from.UnixNano(), int64(*window))+1)*int64(*window)); e.End.After(last) {
			e.End = last
		}
		e.await(func(status *admin.Status) bool { return e.stored()-float64(3*listedBytes(status)) < *loadSpace*(1<<20) })
		e.write(from)
		must(c.Seal(ctx))
		e.await(func(status *admin.Status) bool {
			return float64(status.UnfinishedBytes) < *loadSpace*(1<<20)/6 || e.End.Equal(last)
		})
	}
}

func listedBytes(status *admin.Status) (bytes int64) {
	for _, g := range status.Replicas {
		bytes += g.FileBytes
	}
	return bytes
}

func (e *estate) write(from time.Time) {
	c := e.connect(0, 1, 5*time.Minute)
	defer c.Close()
	must(sched.Each(sched.Real, e.signals.Devices(), runtime.NumCPU(), func(turbine int) error {
		w, each := c.NewBulkWriter(ctx, client.BulkOptions{InFlight: 2}), e.signals.Fields()
		for i := turbine * each; i < (turbine+1)*each; i++ {
			t, v := e.signals.Append(nil, nil, i, from.UnixNano(), e.End.UnixNano())
			must(w.Add(e.name(i), t, v))
		}
		_, err := w.Close()
		return err
	}))
}

// pin gives each cell cores of its own, so that a full one cannot borrow from the idle ones. Two are left over if there are enough.
func (e *estate) pin() {
	var allowed unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	each := min(6, max(1, (len(cpus)-2)/len(e.cells)))
	for c, cell := range e.cells {
		for k, node := range cell {
			var set unix.CPUSet
			set.Set(cpus[len(cpus)-1-(c*each+k%each)%len(cpus)])
			for _, thread := range get(os.ReadDir(fmt.Sprintf("/proc/%d/task", e.host.Nodes()[node].PID))) {
				_ = unix.SchedSetaffinity(get(strconv.Atoi(thread.Name())), &set) // it may have ended
			}
		}
	}
}

// evict drops the slices from the page cache, as a real fleet's other files would.
func evict() {
	for _, path := range get(filepath.Glob(filepath.Join(*dir, "*", "slices", "*.slice"))) {
		if file, err := os.Open(path); err == nil { // it may have been merged away
			must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			must(file.Close())
		}
	}
}

// board returns some fields of neighbouring turbines. A few boards of each class are far more popular than the others.
func (e *estate) board(farm, class int, random *rand.Rand) *client.ChartRequest {
	rank, fields := rand.NewZipf(random, 1.1, 1, 999).Uint64(), e.signals.Fields()
	own, c := rand.New(rand.NewPCG(rank, uint64(class))), boardClasses()[class]
	if c.lines == 0 {
		c.lines = []int{60, 12, 200, 30, 120, 4, 100, 1}[rank%8]
	}
	devices := min(*turbines, c.lines, max((c.lines+fields-1)/fields, 1+own.IntN(*turbines)))
	last := e.End
	if random.IntN(5) == 0 {
		last = last.Add(-time.Duration(random.Int64N(int64(e.End.Sub(e.Start)-c.length) + 1)))
	}
	req := &client.ChartRequest{Discard: true}
	req.Start, req.End = client.At(last.Add(-c.length+time.Duration(random.Int64N(int64(c.length/50))))), client.At(last)
	first, shown := own.IntN(*turbines), own.Perm(fields)[:min(fields, c.lines/devices)]
	for d := range devices {
		for _, field := range shown {
			req.Series = append(req.Series, e.name((farm**turbines+(first+d)%*turbines)*fields+field))
		}
	}
	return req
}

func (e *estate) check(c *client.Chart) {
	line := c.Lines[rand.IntN(len(c.Lines))]
	i := get(strconv.Atoi(line.Labels["turbine"]))*e.signals.Fields() + get(strconv.Atoi(line.Name[1:]))
	t, v := e.signals.Append(nil, nil, i, e.Start.UnixNano(), e.End.UnixNano())
	if t, v = reference.Chart(chart.LTTB, t, v, c.Start, c.End, boardPoints); !slices.Equal(t, line.T) || !slices.Equal(v, line.V) {
		log.Panicf("the chart of %v is wrong", line.Series)
	}
}

// inFirstCell sums a figure over the popular farm's nodes.
func (e *estate) inFirstCell(values []float64) (total float64) {
	for _, node := range e.cells[0] {
		total += values[node]
	}
	return total
}

// classes gives what a board of each class costs the farm's own cell, through gateways of another, less the nodes' idle use.
func (e *estate) classes() {
	idled, began := figure(e.cpu).watch(), time.Now()
	time.Sleep(3 * time.Second)
	idle, random := idled(), rand.New(rand.NewPCG(*seed, 4))
	c, idleTime := e.connect(e.cells[1][0], *nodes, time.Minute), time.Since(began).Seconds()
	for class, of := range boardClasses() {
		used, began, count := figure(e.cpu).watch(), time.Now(), float64(*boards)
		for range *boards {
			get(c.Chart(ctx, e.board(0, class, random))).Release()
		}
		gross, share := used(), time.Since(began).Seconds()/idleTime
		own := (e.inFirstCell(gross) - share*e.inFirstCell(idle)) / count
		report("classes", "%v: %.1f ms of the cell, %.1f of all; %.1f of the cell for each board of the mix",
			of, own, (sum(gross)-share*sum(idle))/count, own*float64(of.percent)/100)
	}
}

// burst runs one period. Its waits are those of the boards that were due in the burst.
func (e *estate) burst(number, size int) {
	var (
		c, random = e.connect(0, 1, -1), rand.New(rand.NewPCG(*seed, uint64(number)))
		began     = time.Now().Add(200 * time.Millisecond)
		waits     = make([][]float64, len(boardClasses())+1) // and last, those of the calm
		calls     [2]float64                                 // in the burst, and in the calm
		failed    int
		kept      []*client.Chart
		mu        sync.Mutex
		viewers   sync.WaitGroup
	)
	defer c.Close()
	open := func(farm int, after time.Duration) {
		class, dice := 0, random.IntN(100)
		for ; dice >= boardClasses()[class].percent; class++ {
			dice -= boardClasses()[class].percent
		}
		req, calm := e.board(farm, class, random), 0
		if req.Discard = random.IntN(size) >= 6; after >= burstLasts {
			class, calm = len(boardClasses()), 1
		}
		viewers.Go(func() {
			time.Sleep(time.Until(began.Add(after)))
			answer, err := c.Chart(ctx, req)
			mu.Lock()
			defer mu.Unlock()
			if waits[class] = append(waits[class], (time.Since(began)-after).Seconds()*1e3); err != nil {
				failed++
			} else if calls[calm] += float64(answer.Cost.Requests); !req.Discard {
				kept = append(kept, answer)
			}
		})
	}
	for i := range size {
		farm := 0
		if i%4 == 0 {
			farm = random.IntN(len(e.Farms))
		}
		open(farm, time.Duration(random.Int64N(int64(burstLasts))))
	}
	for range int(0.15 * float64(size) * period.Seconds()) {
		open(random.IntN(len(e.Farms)), time.Duration(random.Int64N(int64(*period))))
	}
	sent, read := e.metric("shardline_peer_sent_bytes_total").watch(), e.metric("shardline_slice_read_bytes_total").watch()
	used := figure(e.cpu).watch()
	time.Sleep(time.Until(began.Add(burstLasts)))
	cpu := used()
	viewers.Wait()
	all := slices.Concat(waits[:len(boardClasses())]...)
	at := func(waits []float64, share float64) float64 {
		if slices.Sort(waits); len(waits) == 0 {
			return 0
		}
		return waits[int(share*float64(len(waits)))]
	}
	var byClass []string
	for class, of := range boardClasses() {
		byClass = append(byClass, fmt.Sprintf("%v %.0f/%.0f", of, at(waits[class], 0.5), at(waits[class], 0.99)))
	}
	calm := waits[len(boardClasses())]
	report(fmt.Sprint("burst ", number+1), "p50/p99 %.0f/%.0f ms (%s), %d failed, %.1f calls; %.1f s of CPU, %.0f%% in the cell, busiest node %.2f; "+
		"calm %.0f/%.0f ms, %.1f calls; the period: %.1f s of CPU, %.0f MB to peers, %.0f read; %d checked",
		at(all, 0.5), at(all, 0.99), strings.Join(byClass, ", "), failed, calls[0]/float64(len(all)), sum(cpu)/1e3, 100*e.inFirstCell(cpu)/sum(cpu),
		slices.Max(cpu)*float64(*nodes)/sum(cpu), at(calm, 0.5), at(calm, 0.99), calls[1]/float64(len(calm)), sum(used())/1e3, sum(sent())/1e6, sum(read())/1e6,
		len(kept))
	for _, answer := range kept {
		e.check(answer)
	}
}
