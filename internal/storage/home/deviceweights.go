package home

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/regroup"
)

const (
	// readsLast is how long a read counts, on average. A transfer takes minutes, so a short rush should cause none.
	readsLast = 10 * time.Minute
	// readsPerCore is about how many series a core charts in a second from slices. One from levels costs drawnShare of that.
	readsPerCore, drawnShare = 2000, 1.0 / 8
	readsTimeout             = time.Second
	// mostWeights is about how many a group reports. With more devices, each stands for several.
	mostWeights = 256
)

// reads counts the series of each device that a replica has read for queries.
type reads struct {
	mu       locks.Mutex[reads]
	byDevice map[series.Device]float64
	fadedAt  time.Duration
}

func (r *reads) count(views []View, drawn bool, now time.Duration) {
	weight := 1.0
	if drawn {
		weight = drawnShare
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fade(now)
	for i := range views {
		r.byDevice[views[i].Series.Device] += weight
	}
}

func (r *reads) fade(now time.Duration) {
	if r.byDevice != nil && now-r.fadedAt < readsLast/16 {
		return
	}
	left, faded := math.Exp(-float64(now-r.fadedAt)/float64(readsLast)), map[series.Device]float64{}
	for device, count := range r.byDevice {
		if count*left >= 1 {
			faded[device] = count * left
		}
	}
	r.byDevice, r.fadedAt = faded, now
}

// serveDeviceReads gives each device's reads as a share of what this node can do.
func (s *Service) serveDeviceReads(_ context.Context, req *regroup.WeighRequest) (*regroup.Weights, error) {
	r, err := s.reader(req.Group)
	if err != nil {
		return nil, err
	}
	reads := &r.transfers.reads
	reads.mu.Lock()
	reads.fade(s.Runtime.Now())
	counts := maps.Clone(reads.byDevice)
	reads.mu.Unlock()
	weights, by := new(regroup.Weights), cluster.Map{Label: req.Label}
	for _, device := range slices.Sorted(maps.Keys(counts)) {
		share := counts[device] / readsLast.Seconds() / float64(readsPerCore*max(1, s.Cores))
		weights.List = append(weights.List, regroup.Weight{First: by.Key(device), Reads: share})
	}
	return weights, nil
}

// readsByKey adds up the reads of the replicas that answer.
func (s *Service) readsByKey(ctx context.Context, req *regroup.WeighRequest) map[uint64]float64 {
	ctx, cancel := s.Runtime.WithTimeout(ctx, readsTimeout)
	defer cancel()
	replicas := s.Control.Topology().Group(req.Group).Replicas
	lists := make([][]regroup.Weight, len(replicas))
	_ = sched.Each(s.Runtime, len(replicas), len(replicas), func(i int) error {
		reply, err := regroup.ReadsMethod.Call(ctx, s.Net, replicas[i], req)
		if err == nil {
			lists[i] = reply.List
		}
		return err
	})
	sums := map[uint64]float64{}
	for _, w := range slices.Concat(lists...) {
		sums[w.First] += w.Reads
	}
	return sums
}

func (s *Service) serveDeviceWeights(ctx context.Context, req *regroup.WeighRequest) (*regroup.Weights, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	reads := s.readsByKey(ctx, req)
	sizes, _ := r.state.DeviceSizes(s.Control.Topology().Homes(), &cluster.Map{Label: req.Label})
	perSeries := float64(r.state.PromisedBytes()) / float64(max(1, r.indexLimit())) / float64(max(1, r.state.SeriesCount()))
	weights, usual, joined := &regroup.Weights{Devices: len(sizes), UnfinishedBytes: r.upkeep.UnfinishedBytes()}, len(sizes)/mostWeights, 0
	for i, d := range sizes {
		// A weight ends with a label's value where it can.
		if i == 0 || joined > 2*usual || joined > usual/2 && d.Key^sizes[i-1].Key > cluster.DeviceBits {
			weights.List, joined = append(weights.List, regroup.Weight{First: d.Key}), 0
		}
		w := &weights.List[len(weights.List)-1]
		w.Last, joined = d.Key, joined+1
		w.Index, w.Reads, w.Bytes = w.Index+float64(perSeries*float64(d.Series)), w.Reads+reads[d.Key], w.Bytes+d.Bytes
	}
	return weights, nil
}

func (s *Service) serveSizes(_ context.Context, req *leaders.Question) (*regroup.Sizes, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	_, share := r.state.DeviceSizes(s.Control.Topology().Homes(), new(cluster.Map))
	sizes := new(regroup.Sizes)
	for _, f := range r.state.Files() {
		switch size := float64(f.Ref.Size); {
		case !f.Live && !f.Ref.Offloaded():
			sizes.Surplus += size
		case !f.Live || f.Ref.ID.Kind() != cluster.SliceFile:
		case f.Ref.Offloaded():
			sizes.Offloaded += float64(share * size)
		default:
			sizes.Home, sizes.Surplus = sizes.Home+float64(share*size), sizes.Surplus+float64((1-share)*size)
		}
	}
	return sizes, nil
}

// reliefTime is how long the control leader may take to find a full index, and begin a round.
const reliefTime = 30 * time.Second

// relief is what a leader knows of help for its index. All new devices of a label's value come to one group at first,
// which may be full long before the cluster is.
type relief struct {
	mu            locks.Mutex[relief]
	since, lastAt time.Duration // of the requests that have found it full, with no long pause between them
	generation    uint64        // at those
}

// reliefIsComing is asked when the index is full.
func (r *replica) reliefIsComing() bool {
	t, f, now := r.svc.Control.Topology(), &r.transfers.relief, r.svc.Runtime.Now()
	if t.Generation() == 0 {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lastAt == 0 || now-f.lastAt > 20*reliefTime || t.Generation() != f.generation {
		f.since = now
	}
	f.lastAt, f.generation = now, t.Generation()
	return now-f.since < reliefTime || t.Cells.Round != 0
}
