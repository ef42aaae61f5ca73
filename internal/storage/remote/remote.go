// Package remote writes slices to object stores, and reads any part of them back.
//
// Every byte is checked on its way in, whether it comes from a store or from the node's cache on disk. So a reader gets
// the slice's own bytes or an error, whatever the store does.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/store"
)

// Config is what a Client runs on.
type Config struct {
	Runtime  sched.Runtime
	Metrics  prometheus.Registerer
	Topology func() *cluster.Topology
	Open     func(backups.Location) (store.Store, error)

	FS         vfs.FS
	CachePath  string
	CacheBytes int64
	Disk       *space.Disk
}

// Client is one node's way to the stores.
type Client struct {
	cfg      Config
	cache    *cache
	requests sched.Semaphore
	record   record
	damage   damage
	metrics  metrics

	hits, misses atomic.Int64

	mu     locks.Mutex[Client]
	stores map[backups.Location]store.Store
}

type metrics struct {
	reads, readBytes, hedges, failures, sentBytes prometheus.Counter
}

// New returns a Client with an empty cache.
func New(cfg Config) *Client {
	c := &Client{cfg: cfg, cache: newCache(cfg), requests: sched.NewSemaphore(store.MostReads), stores: map[backups.Location]store.Store{}}
	c.damage.found = map[Name]blocks{}
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: "shardline_offload_" + name, Help: help})
	}
	c.metrics = metrics{
		reads:     counter("reads_total", "Requests for ranges of offloaded slices."),
		readBytes: counter("read_bytes_total", "Bytes that those requests asked for."),
		hedges:    counter("hedged_reads_total", "Those that repeated a slow one."),
		failures:  counter("failed_reads_total", "Those that failed or brought wrong bytes."),
		sentBytes: counter("sent_bytes_total", "Bytes of slices that this node has uploaded and checked."),
	}
	tally := func(name, help string, count *atomic.Int64) {
		promauto.With(cfg.Metrics).NewCounterFunc(prometheus.CounterOpts{Name: "shardline_offload_" + name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	tally("cache_hits_total", "Reads of offloaded slices that the cache on disk has answered.", &c.hits)
	tally("cache_misses_total", "Reads of offloaded slices that needed the store.", &c.misses)
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_offload_cache_bytes", Help: "The size of this node's cache of offloaded slices on disk.",
	}, func() float64 { return float64(c.cache.bytes()) })
	return c
}

// Cache returns the size of the cache, and how many reads it has answered and has not.
func (c *Client) Cache() (bytes, hits, misses int64) {
	return c.cache.bytes(), c.hits.Load(), c.misses.Load()
}

// Run looks after the cache until ctx ends.
func (c *Client) Run(ctx context.Context) {
	for sched.Sleep(ctx, c.cfg.Runtime, sched.Beat(c.cfg.Runtime, time.Second)) == nil {
		c.cache.tidy()
	}
	c.cache.empty()
}

// Location returns where a store is, less what a node's environment adds.
func Location(at cluster.OffloadStore) backups.Location {
	return backups.Location{URL: at.URL, Region: at.Region, Addressing: at.Addressing}
}

// Store opens one of the topology's stores.
func (c *Client) Store(id uint64) (store.Store, error) {
	locks.CheckNoSlotHeld()
	at, known := c.cfg.Topology().Offload.Store(id)
	if !known {
		return nil, fmt.Errorf("this node does not know store %x", id)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if opened := c.stores[Location(at)]; opened != nil {
		return opened, nil
	}
	opened, err := c.cfg.Open(Location(at))
	if err == nil {
		c.stores[Location(at)] = opened
	}
	return opened, err
}

// Upload stores the object that ref names, from the slice's bytes. It then reads all of it back, against ref's checksum.
func (c *Client) Upload(ctx context.Context, ref *cluster.FileRef, slice store.Body) error {
	to, err := c.Store(ref.Object.Store)
	if err != nil {
		return err
	}
	f := c.File(ref)
	f.uploading = true
	err = to.Put(ctx, f.name.Key, ObjectSize(ref.Size), func() (io.ReadCloser, error) {
		source, err := slice()
		return newFramer(ref, source), err
	})
	if err != nil {
		return err
	}
	whole := xxhash.New()
	if _, err := io.Copy(whole, f.Stream(ctx)); err != nil {
		return err
	}
	if whole.Sum64() != ref.Checksum {
		return errors.Join(errWrongBytes, ErrBadSource)
	}
	c.metrics.sentBytes.Add(float64(ref.Size))
	return nil
}
