//go:build linux

package main

import (
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/node/local"
)

// site is a cluster and its fleet, as one generator of dashboards sees them.
type site struct {
	*farmland
	urls                  []string
	token                 string
	generator, generators int
	changed               bool           // by a load or a new label, which merges and balancing follow
	host                  *local.Cluster // nil on separate machines
}

func (s *site) operator(node int) *admin.Client {
	return &admin.Client{URL: s.urls[node], Token: s.token, HTTP: &http.Client{Timeout: time.Minute}}
}

// connect returns a client of every so-manyth node.
func (s *site) connect(first, step int, retryFor time.Duration) *client.Client {
	var urls []string
	for i := first % *nodes; i < *nodes; i += step {
		urls = append(urls, s.urls[i])
	}
	return get(client.New(client.Config{URLs: urls, OnlyURLs: true, Token: s.token, RetryFor: retryFor}))
}

func (s *site) load() {
	writers := min(12, max(2, *nodes**cores/s.generators))
	c, began, parts := s.connect(s.generator, s.generators, 5*time.Minute), time.Now(), writers*s.generators
	must(sched.Each(sched.Real, writers, writers, func(i int) error {
		w, part := c.NewBulkWriter(ctx, client.BulkOptions{InFlight: 2}), s.generator*writers+i
		for series := part * s.count() / parts; series < (part+1)*s.count()/parts; series++ {
			t, v := s.points(series)
			must(w.Add(s.name(series), t, v))
		}
		_, err := w.Close()
		return err
	}))
	must(c.Seal(ctx))
	s.changed = true
	if s.generator == 0 {
		report("load", "%d series in %.0f s", s.count(), time.Since(began).Seconds())
	}
}

func (s *site) status() *admin.Status {
	status, err := s.operator(0).Status(ctx)
	if err != nil { // one node may be lost
		return get(s.operator(1).Status(ctx))
	}
	return status
}

func (s *site) await(so func(*admin.Status) bool) {
	for !so(s.status()) {
		time.Sleep(200 * time.Millisecond)
	}
}

func diskBytes(status *admin.Status) (sizes []float64) {
	for _, n := range status.Nodes {
		sizes = append(sizes, float64(n.Bytes))
	}
	return sizes
}

// stored is the size of all folders of slices. On separate machines, it leaves out the files that no group lists.
func (s *site) stored() (bytes float64) {
	if s.host == nil {
		return sum(diskBytes(s.status()))
	}
	for _, path := range get(filepath.Glob(filepath.Join(*dir, "*", "slices", "*"))) {
		if info, err := os.Stat(path); err == nil {
			bytes += float64(info.Size())
		}
	}
	return bytes
}

// settle waits until nothing has moved for longer than the balancer waits, and if tidy until replaced files are gone. It returns the most that the disks held.
func (s *site) settle(tidy bool) (peak float64) {
	began := time.Now()
	for busy, looks := began, 1; ; looks++ {
		status := s.status()
		sizes := diskBytes(status)
		surplus := sum(sizes) // as in files that merges have replaced
		for _, g := range status.Replicas {
			surplus -= float64(3 * g.FileBytes)
		}
		p := status.Placement
		peak = max(peak, s.stored())
		if len(status.Problems) > 0 || status.Moving+status.UnsummedFiles+status.UnfinishedBytes > 0 || p.Transferring || p.WaitingGroups > 0 || tidy && surplus > sum(sizes)/50 {
			busy = time.Now()
		} else if busy.Equal(began) && !s.changed || time.Since(busy) > 40*time.Second {
			report("disks", "%.0f MiB, fullest %.2f of the mean, at rest after %.0f s", sum(sizes)/(1<<20), slices.Max(sizes)*float64(*nodes)/sum(sizes), busy.Sub(began).Seconds())
			return peak
		}
		if time.Since(began) > *patience {
			report("disks", "not at rest after %v: %d files move, %d lack levels; %+v", *patience, status.Moving, status.UnsummedFiles, p)
			return peak
		}
		if time.Sleep(time.Second); looks%30 == 0 {
			log.Printf("not at rest: %d files move, %d lack levels, %.0f of %.0f MB are surplus; %+v %v", status.Moving, status.UnsummedFiles, surplus/1e6, sum(sizes)/1e6, p, status.Problems)
		}
	}
}

// figure returns something of a node that only rises.
type figure func(node int) float64

// watch returns a function that tells how much the figure of each node has risen since.
func (f figure) watch() func() []float64 {
	all := func() []float64 {
		values := make([]float64, *nodes)
		must(sched.Each(sched.Real, *nodes, *nodes, func(i int) error { values[i] = f(i); return nil }))
		return values
	}
	before := all()
	return func() []float64 {
		gains := all()
		for i := range gains {
			gains[i] = max(0, gains[i]-before[i])
		}
		return gains
	}
}

// metric is zero for a node that is lost.
func (s *site) metric(name string) figure {
	return func(node int) (total float64) {
		req := get(http.NewRequestWithContext(ctx, http.MethodGet, s.urls[node]+"/metrics", nil))
		req.Header.Set("Authorization", "Bearer "+s.token)
		reply, err := http.DefaultClient.Do(req)
		if err != nil {
			return 0
		}
		defer reply.Body.Close()
		for line := range strings.Lines(string(get(io.ReadAll(reply.Body)))) {
			if words := strings.Fields(line); strings.HasPrefix(line, name) {
				total += get(strconv.ParseFloat(words[len(words)-1], 64))
			}
		}
		return total
	}
}
