package sim

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// maxBreakDelay is the longest that a caller waits for a lost request or reply. No message takes as long.
const maxBreakDelay = 3 * time.Second

// Network carries messages between the processes of a World.
type Network struct {
	// Each message takes from MinDelay to MaxDelay. These are the chances that it is lost, that it comes
	// twice, and that it is held for up to two seconds while later ones pass.
	MinDelay, MaxDelay      time.Duration
	Loss, Repeat, Straggler float64
	// Replied counts the bytes of all replies, and Crossed of those that went to another node.
	Replied, Crossed int

	world *World
	ends  map[cluster.NodeID]*Endpoint
	cuts  map[link]bool
	muted map[link]bool
	last  map[lane]time.Duration // when the lane's latest message arrives
}

type link struct{ from, to cluster.NodeID }

type lane struct {
	link
	name string
}

// NewNetwork returns a network without faults.
func (w *World) NewNetwork() *Network {
	return &Network{
		MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond,
		world: w, ends: map[cluster.NodeID]*Endpoint{}, cuts: map[link]bool{}, muted: map[link]bool{}, last: map[lane]time.Duration{},
	}
}

// Cut loses all that one node sends to another.
func (n *Network) Cut(from, to cluster.NodeID) { n.cuts[link{from, to}] = true }

// Mute loses the messages that one node sends to another for good, but not its calls, as real nodes treat a removed member.
func (n *Network) Mute(from, to cluster.NodeID) { n.muted[link{from, to}] = true }

// Heal ends all cuts.
func (n *Network) Heal() { clear(n.cuts) }

// Endpoint is a process's rpc.Network.
type Endpoint struct {
	// OnCall, if set, sees each call that reaches this endpoint.
	OnCall func(method string)
	// Walled makes it refuse others' calls and messages, while its own go out.
	Walled bool
	// OnlyAnswers loses its own calls and messages to others, while it still answers theirs.
	OnlyAnswers bool

	net      *Network
	process  *Process
	self     cluster.NodeID
	handlers map[string]rpc.Handler
	lanes    map[string]func(cluster.NodeID, []byte)
	serving  []*call
}

// Attach makes a process the one that answers for a node.
func (n *Network) Attach(node cluster.NodeID, p *Process) *Endpoint {
	e := &Endpoint{net: n, process: p, self: node, handlers: map[string]rpc.Handler{}, lanes: map[string]func(cluster.NodeID, []byte){}}
	n.ends[node] = e
	return e
}

// Self implements rpc.Network.
func (e *Endpoint) Self() cluster.NodeID { return e.self }

// Handle implements rpc.Network.
func (e *Endpoint) Handle(method string, h rpc.Handler) { e.handlers[method] = h }

// Receive implements rpc.Network.
func (e *Endpoint) Receive(lane string, f func(cluster.NodeID, []byte)) { e.lanes[lane] = f }

func (e *Endpoint) cannotCall(to cluster.NodeID) bool { return e.OnlyAnswers && to != e.self }

// transit returns how long a message takes, or false if it is lost.
func (n *Network) transit(from, to cluster.NodeID) (time.Duration, bool) {
	switch w := n.world; {
	case from == to:
		return 0, true
	case n.cuts[link{from, to}] || w.Chance(n.Loss):
		return 0, false
	case w.Chance(n.Straggler):
		return w.Between(n.MaxDelay, n.MaxDelay+2*time.Second), true
	default:
		return w.Between(n.MinDelay, n.MaxDelay), true
	}
}

// Send implements rpc.Network. A message may reach a later process of its node than it was meant for.
func (e *Endpoint) Send(to cluster.NodeID, name string, message []byte) {
	n, w := e.net, e.net.world
	if e.process.dead || n.muted[link{e.self, to}] || e.cannotCall(to) {
		return
	}
	w.Note(xxhash.Sum64(message))
	for more := true; more; more = w.Chance(n.Repeat) {
		delay, arrives := n.transit(e.self, to)
		if !arrives {
			continue
		}
		if key := (lane{link{e.self, to}, name}); delay <= n.MaxDelay {
			delay = max(delay, n.last[key]-w.now+1)
			n.last[key] = w.now + delay
		}
		w.after(delay, func() {
			if peer := n.ends[to]; peer != nil && peer.lanes[name] != nil && (!peer.Walled || peer == e) {
				peer.process.call(func() { peer.lanes[name](e.self, bytes.Clone(message)) })
			}
		})
	}
}

// call is one request on its way, or being served.
type call struct {
	from   *Endpoint
	to     cluster.NodeID
	done   sched.Signal
	reply  []byte
	err    error
	over   bool
	cancel func() // ends the handler's context
}

// Call implements rpc.Network.
func (e *Endpoint) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n, c := e.net, &call{from: e, to: to, done: sched.NewSignal()}
	if !e.process.dead && !e.cannotCall(to) {
		n.world.Note(xxhash.Sum64(request))
		if delay, arrives := n.transit(e.self, to); arrives {
			n.world.after(delay, func() { c.serve(method, request) })
		} else {
			c.breakConnection()
		}
	}
	defer c.hangUp()
	if err := e.process.Wait(ctx, c.done, sched.Forever); err != nil {
		return nil, err
	}
	e.process.receive()
	return c.reply, c.err
}

// hangUp tells the handler that its caller has left. One that is cut off goes on, and learns of it a while after the cut has healed.
func (c *call) hangUp() {
	n := c.from.net
	c.over = true
	switch {
	case c.cancel == nil:
	case n.cuts[link{c.from.self, c.to}]:
		n.world.after(maxBreakDelay, c.hangUp)
	default:
		n.world.after(n.MaxDelay, c.cancel)
	}
}

func (c *call) serve(method string, request []byte) {
	peer := c.from.net.ends[c.to]
	if peer == nil || peer.process.dead || peer.handlers[method] == nil || peer.Walled && peer != c.from {
		c.answer(nil, cluster.Errorf(cluster.Unavailable, "node %d refused the connection", c.to))
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = func() { peer.process.call(cancel) }
	if c.over {
		c.hangUp()
	}
	peer.serving = append(peer.serving, c)
	peer.process.Go(func() {
		if peer.OnCall != nil {
			peer.OnCall(method)
		}
		peer.process.receive()
		reply, err := peer.handlers[method](ctx, c.from.self, bytes.Clone(request))
		if err != nil {
			reply, err = nil, new(*cluster.AsError(err))
		}
		cancel()
		c.cancel = nil
		peer.serving = slices.DeleteFunc(peer.serving, func(other *call) bool { return other == c })
		c.answer(bytes.Clone(reply), err)
	})
}

func (c *call) answer(reply []byte, err error) {
	if c.from.net.Replied += len(reply); c.to != c.from.self {
		c.from.net.Crossed += len(reply)
	}
	if delay, arrives := c.from.net.transit(c.to, c.from.self); arrives {
		c.finish(delay, reply, err)
	} else {
		c.breakConnection()
	}
}

// breakConnection fails a call whose request or reply was lost, as a transport does after a while.
func (c *call) breakConnection() {
	delay := c.from.net.world.Between(time.Millisecond, maxBreakDelay)
	c.finish(delay, nil, cluster.Errorf(cluster.Unavailable, "the connection to node %d broke", c.to))
}

func (c *call) finish(delay time.Duration, reply []byte, err error) {
	c.from.net.world.after(delay, func() {
		c.from.process.call(func() {
			c.reply, c.err = reply, err
			c.done.Notify()
		})
	})
}

// Kill ends the endpoint's process, and fails the calls that it was serving.
func (e *Endpoint) Kill() {
	e.process.Kill()
	for _, c := range e.serving {
		c.answer(nil, cluster.Errorf(cluster.Unavailable, "node %d reset the connection", c.to))
	}
	e.serving = nil
}
