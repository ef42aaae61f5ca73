// Package liveness is a node's one table of how the other nodes are: whether they answer, and how busy they are.
// No other package judges that. They feed the table, and act on its verdicts, of which there are three:
//
//   - Where to send work, within tens of milliseconds: Table.Status, from calls and pings.
//   - Whether to replace a Raft leader, within a few hundred: Pulses, from pulses and echoes.
//   - Whether to give a node up, after many seconds: Roll, on the control leader, from heartbeats and all of those.
//
// A slow call says little by itself, as its node may be paused or as busy as all the others. So a node that owes an
// answer and says nothing is pinged, and a ping waits in no queue of ours. A wrong verdict costs time, never an answer.
package liveness

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Health ranks nodes as places to send work, the best first.
type Health uint8

// The states of a node.
const (
	Healthy Health = iota
	Shunned        // it failed or was far slower than the others a moment ago, or its heartbeats are missing
	Quiet          // a ping is overdue
	Down           // it refuses pings, or has been quiet for long
)

// Load is what a node says of itself in every reply and ping.
type Load struct {
	Work    time.Duration // of one core: taken on and not finished
	Disk    time.Duration // until the reads that are queued now will be done
	Cold    bool          // its files exceed its cache
	Classes uint16        // a bit for each class of queries that makes up a good part of those queues
	Cores   uint16        // that it was given; releases up to 0.7.0 do not say
	Stolen  uint8         // the percentage of its latest turns on them in which something else ran
}

// Config is what a Table runs on. Only Runtime and Net are required.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	Log     *slog.Logger
	Cores   int // of this node
	Load    func() Load
	// Disk returns how long this node's log writes now take. Others' disks are judged by that.
	Disk func() time.Duration
	// Woken reports whether this node has just been paused.
	Woken func() bool
	// Halted reports whether one of a node's replicas stands still, where no pulse tells, as for this node.
	Halted func(cluster.NodeID) bool
	// Topology has the nodes' names and failure domains. It may return nil.
	Topology func() *cluster.Topology
}

// Table is safe for concurrent use.
type Table struct {
	Pulses Pulses

	replicas Replicas
	doubts   doubts
	halfCut  halfCut
	absent   atomic.Pointer[[]cluster.NodeID]

	cfg  Config
	rt   sched.Runtime
	born time.Duration

	mu          locks.Mutex[Table]
	peers       map[cluster.NodeID]*peer
	known       []*peer // the same, in a fixed order
	surveyed    time.Duration
	farthest    horizon
	own         ownDelay
	transit     spread        // of the time that messages spend on their way
	delay       spread        // of the part of transit that is not distance
	usual       holdUp        // of all nodes' answers
	backlog     time.Duration // a moving mean of what calls' replies report
	diskBacklog time.Duration // the part of that for disks
}

const longAgo = time.Duration(math.MinInt64 / 2)

type peer struct {
	id      cluster.NodeID
	verdict Health // of pings: Healthy, Quiet or Down
	heard   time.Duration
	pinging bool
	pinged  time.Duration
	back    time.Duration // when it last stopped being down

	shun, shunnedTil time.Duration

	load     Load
	reported time.Duration
	sent     time.Duration // the work in this node's open calls
	distance time.Duration // about the least that a call spends on its way there and back
	delay    time.Duration // how much longer than that its latest answer was
	holdUp   holdUp
}

// stranger reports whether the node has been silent for so long that its connection may have been closed.
func (p *peer) stranger(now time.Duration) bool { return now-p.heard > tuning.ConnectionLife }

// New returns a Table that answers pings.
func New(cfg Config) *Table {
	cfg.Log, cfg.Cores = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), max(1, cfg.Cores)
	if cfg.Load == nil {
		cfg.Load = func() Load { return Load{} }
	}
	t := &Table{cfg: cfg, rt: cfg.Runtime, born: cfg.Runtime.Now(), peers: map[cluster.NodeID]*peer{}}
	t.doubts = doubts{next: map[cluster.NodeID]time.Duration{}, sounding: map[cluster.NodeID]bool{}, nextFull: map[cluster.NodeID]time.Duration{}}
	cfg.Net.Handle(PingMethod, t.servePing)
	cfg.Net.Handle(echoMethod, serveEcho)
	return t
}

// Replicas is the part of a node that exchanges the pulses.
type Replicas struct {
	Ctx  context.Context   // links are sounded until it ends
	Go   func(func()) bool // runs a job, unless Ctx has ended
	Wake func()            // a verdict of the Pulses may have changed
	// Complain has a node call HearComplaint, and GiveWay has some call ShutOut.
	Complain func(cluster.NodeID)
	GiveWay  func([]cluster.NodeID)
}

// Attach must come before the first call of Sound or Blocked.
func (t *Table) Attach(r Replicas) { t.replicas = r }

// SetAbsent takes the control leader's word of whose heartbeats are overdue. The list is sorted, and never changes.
func (t *Table) SetAbsent(nodes []cluster.NodeID) { t.absent.Store(&nodes) }

// Absent reports whether that names a node. It is a hint, which saves each of a thousand gateways from finding out by a
// call that hangs.
func (t *Table) Absent(id cluster.NodeID) (absent bool) {
	if nodes := t.absent.Load(); nodes != nil {
		_, absent = slices.BinarySearch(*nodes, id)
	}
	return absent
}

// Self returns this node's ID.
func (t *Table) Self() cluster.NodeID { return t.cfg.Net.Self() }

// Woken reports whether this node has just been paused. Its calls have then taken long, whatever the others did.
func (t *Table) Woken() bool { return t.cfg.Woken != nil && t.cfg.Woken() }

// Halted reports whether calls to a node may hang on a replica that stands still.
func (t *Table) Halted(id cluster.NodeID) bool {
	p := t.Pulses.get(id)
	return p.watched && p.halted || t.cfg.Halted != nil && t.cfg.Halted(id)
}

// Missed reports whether a node's heartbeats are missing or say that it is stuck. It may answer pings all the same.
func (t *Table) Missed(id cluster.NodeID) bool {
	return t.cfg.Disk != nil && t.Pulses.Failing(id, t.cfg.Disk()) || t.Absent(id) || t.Halted(id)
}

// PerCore returns how long some work keeps all of this node busy.
func (t *Table) PerCore(work time.Duration) time.Duration { return work / time.Duration(t.cfg.Cores) }

// peer needs t.mu.
func (t *Table) peer(id cluster.NodeID) *peer {
	p := t.peers[id]
	if p == nil {
		p = &peer{id: id, heard: longAgo, pinged: longAgo, back: longAgo, shunnedTil: longAgo, reported: longAgo, distance: time.Hour}
		t.peers[id], t.known = p, append(t.known, p)
	}
	return p
}

// Status is what the table knows of a node.
type Status struct {
	Health   Health
	Wait     time.Duration // about how long new work would wait there, for cores and disk
	CoreWait time.Duration // the part of that which it has reported for its cores
	DiskWait time.Duration // and for its disk
	Delay    time.Duration // how long its latest answer was held up on its way
	Speed    Speed
	Cold     bool
	Stranger bool // a call would have to connect first
	// OtherDomain says that it is in another failure domain than this node.
	OtherDomain bool
}

// Status also has a node that is down pinged now and then, so that no request pays to find it back.
func (t *Table) Status(id cluster.NodeID) Status {
	missed, own, topo := t.Missed(id), t.cfg.Load(), t.topology()
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now := t.peer(id), t.rt.Now()
	if id == t.Self() {
		p.load, p.reported = own, now
	}
	if now-p.reported > tuning.Calm { // so a node that was slow is tried again
		p.load.Stolen = 0
	}
	s := Status{Health: p.verdict, Wait: t.wait(p, now), Speed: t.speed(p.load), Cold: p.load.Cold || own.Cold, Stranger: id != t.Self() && p.stranger(now)}
	s.OtherDomain = topo != nil && topo.Node(id).Domain != topo.Node(t.Self()).Domain
	if now-p.reported <= tuning.ReportLife {
		s.CoreWait, s.DiskWait, s.Delay = t.coreWait(p.load), p.load.Disk, p.delay
	}
	// A new control leader reports nobody absent for a while, and a death often brings one.
	dead := topo != nil && id != t.Self() && int(id) <= len(topo.Nodes) && topo.Node(id).Gone()
	if p.verdict != Healthy {
		t.ping(id, p, now)
	} else if missed || dead || now < p.shunnedTil {
		s.Health = Shunned
	}
	return s
}

func (t *Table) wait(p *peer, now time.Duration) time.Duration {
	own := t.speed(p.load).Takes(p.sent)
	var queue time.Duration
	if age := now - p.reported; age <= tuning.ReportLife {
		queue = max(0, t.coreWait(p.load)-age/2) + p.load.Disk // it is worked off, while others add to it
	}
	return own + queue
}

// Rank returns the nodes with the healthiest first, and otherwise in their order.
func (t *Table) Rank(nodes []cluster.NodeID) []cluster.NodeID {
	ranked := make([]cluster.NodeID, 0, len(nodes))
	healths := make([]Health, len(nodes))
	for i, id := range nodes {
		healths[i] = t.Status(id).Health
	}
	for h := Healthy; h <= Down; h++ {
		for i, id := range nodes {
			if healths[i] == h {
				ranked = append(ranked, id)
			}
		}
	}
	return ranked
}

// Silent returns those of the nodes that do not answer, sorted and each once.
func (t *Table) Silent(nodes []cluster.NodeID) []cluster.NodeID {
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	return slices.DeleteFunc(nodes, func(id cluster.NodeID) bool { return t.Status(id).Health < Quiet })
}

// MostlyDown reports whether half of some nodes are down, or more. It has them pinged.
func (t *Table) MostlyDown(nodes []cluster.NodeID) bool {
	t.Doubt(nodes...)
	down := 0
	for _, id := range nodes {
		if t.Status(id).Health == Down {
			down++
		}
	}
	return 2*down >= len(nodes)
}

// Silence returns how long ago a node last answered this one, or how long this one has run.
func (t *Table) Silence(id cluster.NodeID) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.rt.Now() - max(t.peer(id).heard, t.born)
}

// DownAmong returns how many of some nodes are down. Unlike MostlyDown it pings none.
func (t *Table) DownAmong(nodes []cluster.NodeID) (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range nodes {
		if t.peer(id).verdict == Down {
			n++
		}
	}
	return n
}

// CountDown returns how many nodes are down.
func (t *Table) CountDown() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		if p.verdict == Down {
			n++
		}
	}
	return n
}

// Shun notes that a node was slow, or could not do what it was asked.
func (t *Table) Shun(id cluster.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(id).strike(t.rt.Now())
}

// Failed notes that a call to a node ended in an error. A ping then finds out whether the node is down.
func (t *Table) Failed(id cluster.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now := t.peer(id), t.rt.Now()
	if p.verdict != Down {
		p.strike(now)
	}
	t.ping(id, p, now)
}

func (p *peer) strike(now time.Duration) {
	if now < p.shunnedTil {
		return
	}
	if now-p.shunnedTil > tuning.LongestShun {
		p.shun = 0
	}
	p.shun = min(max(2*p.shun, tuning.FirstShun), tuning.LongestShun)
	p.shunnedTil = now + p.shun
}

// Sent adds to the work in this node's open calls to a node. The end of a call takes it off again.
func (t *Table) Sent(id cluster.NodeID, work time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(id).sent += work
}

// Heard notes any answer from a node.
func (t *Table) Heard(id cluster.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(id).hear(t.rt.Now())
}

func (p *peer) hear(now time.Duration) {
	if p.verdict == Down {
		p.back = now
		p.strike(now)
	}
	p.verdict, p.heard = Healthy, now
}

// Answered notes the answer to a call that began at sent, and that the node says it took so long over. It returns how
// much longer than the least the call was on its way: time in the network's queues, or waiting to be scheduled.
func (t *Table) Answered(id cluster.NodeID, sent, took time.Duration, load Load) (delay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.answered(id, t.peer(id), sent, took, load)
}

func (t *Table) answered(id cluster.NodeID, p *peer, sent, took time.Duration, load Load) time.Duration {
	now := t.rt.Now()
	p.hear(now)
	p.load, p.reported = load, now
	if took > 0 { // pings go mostly to the busiest
		t.backlog += (t.coreWait(load) + load.Disk - t.backlog) / 64
		t.diskBacklog += (load.Disk - t.diskBacklog) / 64
	}
	// A ping that comes back after its node was taken for down counts too. Otherwise, once all pings are that late,
	// none would ever teach patience, and the cluster would go on working around nodes that are only busy.
	onTheWay, wasDown := max(0, now-sent-took), p.back >= sent
	if id != t.Self() && (!wasDown || took == 0) {
		t.transit.add(min(onTheWay, 2*t.patience())) // so that one pause does not hide the next
	}
	if wasDown || t.Woken() { // an outage is no queue
		return 0
	}
	p.distance = min(onTheWay, p.distance+p.distance/256+time.Microsecond) // it creeps up, as routes change
	p.delay = onTheWay - t.farthest.clip(p.distance, now)
	if id != t.Self() {
		t.delay.add(p.delay)
		t.usual.add(p.delay, 64)
		p.holdUp.add(p.delay, 8)
	}
	if p.holdUp.standsOut(t.usual) {
		p.holdUp = t.usual // the next verdict needs new evidence
		p.strike(now)
	}
	return p.delay
}

// Backlog returns the usual wait at the nodes that have lately answered calls.
func (t *Table) Backlog() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.backlog
}

// DiskBacklog returns the part of Backlog that is for disks.
func (t *Table) DiskBacklog() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.diskBacklog
}

// Lag returns about the longest that a call to a healthy node now spends on its way. It grows on busy machines.
func (t *Table) Lag() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lag()
}

// lag needs t.mu. A starved node hears no answer in time to learn from, and its probes of the silent would keep it starved.
func (t *Table) lag() time.Duration { return max(t.transit.most(), 2*t.ownDelay(t.rt.Now())) }

// Starved reports whether messages have lately been held up so long that the machines must be short of cores.
func (t *Table) Starved() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.delay.mean > tuning.PingAfter/4
}
