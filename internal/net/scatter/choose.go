package scatter

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Sites is where some work can be done.
type Sites struct {
	Nodes  []cluster.NodeID // at most 64
	Near   int              // the first Near have all the points; the others would have to fetch a file
	Best   int              // if none is near, the first Best have the least to fetch
	Copies bool             // even the near ones must copy some runs, so a second try moves those again
	Key    uint64           // if not zero, names what the work reads from disk: see Session.Owner
	Remote bool             // that lies in an object store, so it always has an owner
	Weight time.Duration    // the work of all rounds, if the first is no guide to it
	Last   cluster.NodeID   // where it was done last, and its pages are warm
}

// AnyOf returns the sites of work that each of the nodes can do as well as the others.
func AnyOf(nodes []cluster.NodeID) *Sites { return &Sites{Nodes: nodes, Near: len(nodes)} }

// NearNodes returns those that have all the points.
func (s *Sites) NearNodes() []cluster.NodeID { return s.Nodes[:s.Near] }

// Observer hears how a Session's rounds fare.
type Observer interface {
	// Queued says how long a round waited behind others' work.
	Queued(wait time.Duration)
	// Meets says how long the queues are at the nodes that a round is still waiting for.
	Meets(wait time.Duration)
	// Stalled says that no live node is working for the round: it waits for a node or a file that is lost.
	Stalled()
	// Moved says that a call's tasks went to other nodes, because it was "late", "stuck", "silent" or "failed".
	Moved(cause string)
	// Crowded reports whether other requests wait for their turn, which a hedge would take from them.
	Crowded() bool
}

// Session is the rounds of one request. It is for one goroutine.
type Session struct {
	// Far says that the tasks wait for an object store, so that a late or failed one says nothing of its node.
	Far bool
	// Patience, if set, returns how long a call is left to its node, unless that is down. It is for calls that move much.
	Patience func() time.Duration
	// Matching says that the tasks match patterns, which may take any time.
	Matching                     bool
	Rounds, Calls, Nodes, Hedges int // so far; Nodes counts those that have had a call
	// Hardness, if over one, is how much longer than their Work the tasks are expected to take.
	Hardness    float64
	LastFailure error // in the latest round
	// Waits has the time of the rounds that have ended. The caller may add its own.
	Waits chart.Waits

	d           *Dispatcher
	observer    Observer
	refuser     cluster.NodeID // see round.refusedBy
	waits       waits          // of its rounds that have ended
	backlog     time.Duration  // of the cluster, as of the latest Refresh
	diskBacklog time.Duration  // likewise
	salt        uint64
	views       []view   // of the nodes that it has met, which in a large cluster are few
	places      []uint32 // by NodeID: one more than its place in views
}

// NewSession returns a Session. The observer may be nil.
func (d *Dispatcher) NewSession(observer Observer) *Session {
	if observer == nil {
		observer = unobserved{}
	}
	return &Session{d: d, observer: observer, salt: d.rt.Rand()}
}

type unobserved struct{}

func (unobserved) Queued(time.Duration) {}
func (unobserved) Meets(time.Duration)  {}
func (unobserved) Stalled()             {}
func (unobserved) Moved(string)         {}
func (unobserved) Crowded() bool        { return false }

// view is a node as one Session sees it.
type view struct {
	used   bool // it has had a call
	failed bool // it has failed this Session, whatever it does for others
	// The rest holds from one Refresh to the next.
	assessed bool
	liveness.Status
	planned bool  // it is to get a call, or is this node
	call    *call // being filled
}

// abroad reports whether some work should rather stay in this node's failure domain. Work that may miss the caches should not.
func (v *view) abroad(at *Sites) bool { return v.OtherDomain && (at.Key == 0 || !v.Cold && !at.Remote) }

// burden returns how long work would wait at the node, and what it costs besides if the node is slow.
func (v *view) burden() time.Duration {
	return v.Wait + time.Duration(float64(tuning.SlowCost)*(v.Speed.Slowness-1))
}

// view returns a pointer that is valid until the next call.
func (s *Session) view(id cluster.NodeID) *view {
	if int(id) >= len(s.places) {
		s.places = append(s.places, make([]uint32, int(id)+1-len(s.places))...)
	}
	if s.places[id] == 0 {
		s.views = append(s.views, view{})
		s.places[id] = uint32(len(s.views))
	}
	v := &s.views[s.places[id]-1]
	if !v.assessed {
		v.assessed, v.Status, v.planned = true, s.d.Peers.Status(id), id == s.d.Peers.Self()
		if v.failed {
			v.Health = max(v.Health, liveness.Shunned)
		}
	}
	return v
}

// Refresh makes the Session look at each node afresh. Until the next call, its choices rest on what it then sees.
func (s *Session) Refresh() {
	s.backlog, s.diskBacklog = s.d.Peers.Backlog(), s.d.Peers.DiskBacklog()
	for i, v := range s.views {
		s.views[i] = view{used: v.used, failed: v.failed}
	}
}

// Health returns a node's health, for this Session.
func (s *Session) Health(id cluster.NodeID) liveness.Health { return s.view(id).Health }

// BestHealth returns that of the healthiest of some nodes.
func (s *Session) BestHealth(nodes []cluster.NodeID) liveness.Health {
	best := liveness.Down
	for _, id := range nodes {
		best = min(best, s.Health(id))
	}
	return best
}

// leastBurden returns that of the healthy ones of some nodes. It is very long if there is none.
func (s *Session) leastBurden(nodes []cluster.NodeID) time.Duration {
	least := time.Hour
	for _, id := range nodes {
		if v := s.view(id); v.Health == liveness.Healthy {
			least = min(least, v.burden())
		}
	}
	return least
}

// Lags reports whether work that only the shared nodes can do would wait much longer than either of its two parts.
func (s *Session) Lags(shared []cluster.NodeID, a, b *Sites) bool {
	return s.leastBurden(shared) > max(s.leastBurden(a.NearNodes()), s.leastBurden(b.NearNodes()))+tuning.SpreadCost+2*s.backlog
}

// Price returns what it would cost to have work done on a node. Work that stays here moves no result.
func (s *Session) Price(id cluster.NodeID) time.Duration {
	switch v := s.view(id); {
	case id == s.d.Peers.Self():
		return v.burden() - v.Wait/2 - tuning.MoveCost
	case v.planned:
		return v.burden()
	case v.Stranger:
		return v.burden() + s.spreadCost() + tuning.DialCost
	default:
		return v.burden() + s.spreadCost()
	}
}

// spreadCost returns how much waiting one more call must save. Queues differ by more where all are long, and load must not
// make requests dearer.
func (s *Session) spreadCost() time.Duration { return tuning.SpreadCost + s.backlog/4 }

// Assign counts some work as waiting at a node.
func (s *Session) Assign(id cluster.NodeID, work time.Duration) {
	if id == s.d.Peers.Self() {
		work *= 2 // Price halves only what was there before
	}
	v := s.view(id)
	v.Wait += v.Speed.Takes(s.expected(work))
}

func (s *Session) expected(work time.Duration) time.Duration {
	return time.Duration(float64(work) * max(1, s.Hardness))
}

// Owner returns the healthy node that should read some data, if that is Remote or its files exceed its cache, or else zero. All gateways
// choose alike, by rendezvous hashing, so the data is cached once in the cluster and not on each of its holders.
func (s *Session) Owner(at *Sites) cluster.NodeID { return s.ownerBut(at, 0) }

// ownerBut returns who the owner would be without some node.
func (s *Session) ownerBut(at *Sites, without cluster.NodeID) cluster.NodeID {
	if at.Key == 0 {
		return 0
	}
	var owner cluster.NodeID
	var highest uint64
	for _, id := range at.NearNodes() {
		if v := s.view(id); id != without && (v.Cold || at.Remote) && v.Health == liveness.Healthy && mix(at.Key, id) >= highest {
			owner, highest = id, mix(at.Key, id)
		}
	}
	return owner
}

// cacheCost returns what it is worth to read some data where it may be cached. While the disks have no queues, a miss
// costs only a little CPU time.
func (s *Session) cacheCost(at *Sites) time.Duration {
	if at.Remote {
		return tuning.CacheCost
	}
	least := tuning.CacheCost // of its own disks, since the cluster's backlog lags
	for _, id := range at.NearNodes() {
		least = min(least, s.view(id).DiskWait)
	}
	return min(tuning.CacheCost, tuning.LeastCacheCost+8*max(s.diskBacklog, least))
}

// loyalty returns how much busier than its deputy an owner may be before the deputy reads some data.
//
// The deputy has to read from disk what the owner may have cached. If work followed each passing queue, load would make
// work dearer, and so the queues longer. So loyalty grows with the queues of the whole cluster, and most with those for
// disks. It also differs from key to key, so that a busy owner always sheds the same few, and those get cached at their deputies.
func (s *Session) loyalty(at *Sites) time.Duration {
	cost, backlog := s.cacheCost(at), s.backlog
	if !at.Remote {
		backlog = s.diskBacklog + (s.backlog-s.diskBacklog)/4
	}
	return 2*backlog + cost/10 + time.Duration(mix(at.Key, 0)%uint64(cost/2))
}

// mix is the finalizer of SplitMix64.
func mix(key uint64, id cluster.NodeID) uint64 {
	x := key + uint64(id)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// reach says which nodes a task may go to.
type reach struct {
	worst liveness.Health
	far   bool          // also to one that would have to fetch a file
	wait  time.Duration // the longest that it may have to wait there
}

// allows reports whether a task may go to its node k, which has the view v.
func (r reach) allows(t *Task, k int, v *view) bool {
	return t.tried&(1<<k) == 0 && v.Health <= r.worst && v.Wait <= r.wait && (k < t.Near || r.far)
}

// upTo reaches every node that is no worse than worst.
func upTo(worst liveness.Health) reach { return reach{worst: worst, far: true, wait: math.MaxInt64} }

// reaches reports whether a task may go to some node.
func (s *Session) reaches(t *Task, r reach) bool {
	for k, id := range t.Nodes {
		if r.allows(t, k, s.view(id)) {
			return true
		}
	}
	return false
}

// warm returns the index of the healthy node that did a task's work last, or -1. It passes over one that has since
// become so much busier than another copy that reading the pages again is quicker.
func (s *Session) warm(t *Task, r reach) int {
	r.worst = liveness.Healthy
	k := slices.Index(t.NearNodes(), t.Last)
	if k < 0 || !r.allows(t, k, s.view(t.Last)) {
		return -1
	}
	if t.Remote || t.Copies {
		return k
	}
	v := s.view(t.Last)
	excess := v.burden() - s.spreadCost()
	if excess > 0 && v.Cold {
		excess -= s.loyalty(t.Sites)
	}
	if excess > 0 && excess > s.leastBurden(t.NearNodes()) {
		return -1
	}
	return k
}

// choose returns the index of the best node for a task that it has not tried, or -1. A node that does not
// answer or is far is a last resort.
//
// Among equally healthy nodes it is the one with the least Price. So work stays on the planned nodes, unless they have
// real queues or it is long.
func (s *Session) choose(t *Task, r reach) int {
	const tier = 1 << 50
	if k := s.warm(t, r); k >= 0 {
		return k
	}
	owner := s.Owner(t.Sites)
	var deputy cluster.NodeID
	if owner != 0 {
		deputy = s.ownerBut(t.Sites, owner)
	}
	best, least := -1, time.Duration(math.MaxInt64)
	for i, id := range t.Nodes {
		price, v := s.Price(id), s.view(id)
		if !r.allows(t, i, v) {
			continue
		}
		price += time.Duration(mix(s.salt, id) >> 53) // a microsecond or two, to break ties
		switch id {
		case owner:
			price -= s.cacheCost(t.Sites) + s.loyalty(t.Sites)
		case deputy:
			price -= s.cacheCost(t.Sites)
		}
		if v.abroad(t.Sites) {
			price += tuning.DomainCost
		}
		if i >= t.Near {
			price += 2 * tier
		}
		if i < t.Best {
			price -= tier / 2
		}
		price += [...]time.Duration{liveness.Shunned: tier, liveness.Quiet: 4 * tier, liveness.Down: 8 * tier}[v.Health]
		if price < least {
			best, least = i, price
		}
	}
	return best
}
