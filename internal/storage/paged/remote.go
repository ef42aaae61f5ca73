package paged

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
)

// Remote is a file that lies in an object store.
type Remote interface {
	// ReadAt fills dst, and does not touch it after it returns. It has a deadline of its own.
	ReadAt(ctx context.Context, dst []byte, offset int64) error
	// Near reports, with no I/O, whether this node's disk has all of some bytes.
	Near(offset, length int64) bool
}

const (
	// StorePrice is slice.Source.Price for a remote file. journal/reading-a-store.md has the trials of others.
	StorePrice = 128 << 10
	// remoteBlock is the unit in which a Remote fetches and checks its bytes.
	remoteBlock = 16 << 10
	// storeInFlight is a gigabyte a second at a usual latency.
	storeInFlight = 32 << 20
	// storeRequests is the most that are in flight.
	storeRequests = 512
	usualLatency  = 30 * time.Millisecond
)

// storeQueue is a node's queue for object stores. It is apart from the disk's, so a slow store delays no other read.
type storeQueue struct {
	gate         *gate.Gate
	latency      atomic.Int64 // lately
	reads, bytes prometheus.Counter
}

func newStoreQueue(rt sched.Runtime, with promauto.Factory) *storeQueue {
	q := &storeQueue{gate: gate.New(rt, storeInFlight)}
	q.latency.Store(int64(usualLatency))
	q.reads = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_remote_reads_total", Help: "Reads of offloaded slices that neither memory nor the disk could serve.",
	})
	q.bytes = with.NewCounter(prometheus.CounterOpts{Name: "shardline_slice_remote_read_bytes_total", Help: "Bytes of those reads."})
	return q
}

// OpenRemote is Open for a file in an object store. The name is for messages.
func (p *Pager) OpenRemote(name string, size int64, remote Remote) *File {
	f := p.Open(name, size)
	f.remote = remote
	return f
}

// far reports whether reading some pages takes a request to a store.
func (f *File) far(s span) bool {
	return f.remote != nil && !f.remote.Near(int64(s.from), int64(min(s.to, f.size)-s.from))
}

// cost returns the share of the queue that a read takes, and about how long it keeps all of the queue busy. Reads in
// flight pin their memory, so they may take only half of the cache.
func (q *storeQueue) cost(s span, cache int64) (share int64, busy time.Duration) {
	share = int64(s.len()) * storeInFlight / min(max(cache/2, inFlight), storeInFlight)
	share = min(max(share, storeInFlight/storeRequests), storeInFlight/2)
	return share, time.Duration(float64(q.latency.Load()) * float64(share) / storeInFlight)
}

// medium is 0 for a file on the disk, and 1 for a remote one.
func (f *File) medium() int {
	if f.remote != nil {
		return 1
	}
	return 0
}

var prices = [2]int{slice.DiskPrice, StorePrice}

func (f *File) price() int { return prices[f.medium()] }

// longest returns the size of read beyond which its price no longer matters.
func (f *File) longest() int { return f.price() * (longestRead / leastCost) }

// fetch serves a request for a remote file.
func (q *request) fetch(ctx context.Context) error {
	_, err := readJoined(q.buffers, func(whole []byte) (int, error) {
		return q.size, q.read.file.remote.ReadAt(ctx, whole[:q.size], int64(q.from))
	})
	return err
}

// timed runs a request of some size, and learns the store's latency from it.
func (q *storeQueue) timed(rt sched.Runtime, size int, request func() error) error {
	const memory = 64 // requests
	q.reads.Inc()
	q.bytes.Add(float64(size))
	began := rt.Now()
	err := request()
	if err == nil {
		q.latency.Add((int64(rt.Now()-began) - q.latency.Load()) / memory)
	}
	return err
}
