package sim

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Sockets is what package transport is to a real process: it reaches others by address, and talks as a member only on
// connections that both rosters admit. Beneath it, the Network's IDs name machines and not members. It implements rpc.Lobby.
type Sockets struct {
	fleet   *Fleet
	machine cluster.NodeID
	end     *Endpoint
	member  *Member // nil while no node runs
}

const (
	lobbyPrefix = "lobby."
	greetMethod = "sockets.Greet"
	meetMethod  = "sockets.Meet"
	redialPause = 25 * time.Millisecond
)

// Listen gives the machine's present process addresses. It takes them from any other machine, whose process can still call out.
func (m *Machine) Listen(addrs ...string) *Sockets {
	s := &Sockets{fleet: m.fleet, machine: m.ID, end: m.Net}
	for _, addr := range addrs {
		m.fleet.listeners[addr] = s
	}
	s.end.Handle(greetMethod, s.greet)
	s.end.Handle(meetMethod, s.meet)
	return s
}

// Handle implements rpc.Lobby.
func (s *Sockets) Handle(method string, h rpc.Handler) { s.end.Handle(lobbyPrefix+method, h) }

// At implements rpc.Lobby.
func (s *Sockets) At(addr string) rpc.Caller { return lobbyCaller{s, addr} }

type lobbyCaller struct {
	*Sockets
	addr string
}

func (c lobbyCaller) Call(ctx context.Context, _ cluster.NodeID, method string, request []byte) ([]byte, error) {
	return c.end.Call(ctx, c.machineAt(c.addr), lobbyPrefix+method, request)
}

// machineAt returns zero, which refuses all calls, if the machine that had the address has started again elsewhere.
func (s *Sockets) machineAt(addr string) cluster.NodeID {
	if l := s.fleet.listeners[addr]; l != nil && addr != "" && s.fleet.Network.ends[l.machine] == l.end {
		return l.machine
	}
	return 0
}

// Member is one node's rpc.Network on Sockets.
type Member struct {
	*Sockets
	clusterID uint64
	self      cluster.NodeID
	address   func(cluster.NodeID) string
	roster    rpc.Roster
	dialled   map[route]*connection
}

type route struct {
	to         cluster.NodeID
	addr, lane string
}

// connection is shared by its two ends. Requests and messages begin with its number.
type connection struct {
	route
	number         []byte
	caller, called connectionEnd
	ready          chan struct{} // closed when the dial has ended
	queue          [][]byte      // messages that wait for that
}

type connectionEnd struct {
	*Member
	said   []byte
	leave  func() // nil until its roster has admitted the other
	hungUp bool
}

func (e *connectionEnd) open() bool {
	return e.leave != nil && !e.hungUp && e.member == e.Member && !e.end.process.dead
}

var errHungUp = cluster.Errorf(cluster.Unavailable, "the connection was refused or closed")

// Open is transport.Transport.Open.
func (s *Sockets) Open(clusterID uint64, self cluster.NodeID, address func(cluster.NodeID) string, roster rpc.Roster) *Member {
	s.member = &Member{s, clusterID, self, address, roster, map[route]*connection{}}
	return s.member
}

// Close refuses all further calls and messages.
func (m *Member) Close() { m.member = nil }

// Self implements rpc.Network.
func (m *Member) Self() cluster.NodeID { return m.self }

func (s *Sockets) connectionOf(data []byte) (_ *connection, rest []byte) {
	return s.fleet.connections[binary.LittleEndian.Uint32(data)], data[4:]
}

// connect returns the connection for a route, which may still be dialling. An end learns that the other has gone only
// if the network would tell it.
func (m *Member) connect(to cluster.NodeID, lane string) *connection {
	r := route{to, m.address(to), lane}
	if c := m.dialled[r]; c != nil {
		if !received(c.ready) || c.caller.open() && (c.called.open() || m.fleet.Network.cuts[link{c.called.machine, m.machine}]) {
			return c
		}
		c.close()
	}
	c := &connection{route: r, number: binary.LittleEndian.AppendUint32(nil, uint32(len(m.fleet.connections))), ready: make(chan struct{})}
	c.caller.Member, m.dialled[r], m.fleet.connections = m, c, append(m.fleet.connections, c)
	m.end.process.Go(func() {
		if m.dial(c) != nil {
			c.caller.hungUp = true
			m.end.process.Sleep(redialPause)
		}
		close(c.ready)
		for _, message := range c.queue {
			c.send(message)
		}
		c.queue = nil
	})
	return c
}

func (c *connection) close() {
	for _, e := range []*connectionEnd{&c.caller, &c.called} {
		if e.hungUp = true; e.leave != nil {
			e.end.process.call(e.leave)
		}
	}
}

func (m *Member) dial(c *connection) (err error) {
	if c.to == m.self {
		c.caller.leave = func() {}
		c.called = c.caller
		return nil
	}
	if _, err := m.end.Call(context.Background(), m.machineAt(c.addr), greetMethod, c.number); err != nil {
		return err
	}
	c.caller.said = m.roster.Introduce(c.to)
	_, refusal := m.end.Call(context.Background(), c.called.machine, meetMethod, c.number)
	if c.caller.leave, err = m.roster.Admit(c.to, c.called.said, c.lane != "", func() { c.caller.hungUp = true }); err != nil {
		return err
	}
	return refusal
}

func (s *Sockets) greet(_ context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
	c, _ := s.connectionOf(request)
	m := s.member
	if m == nil || m.clusterID != c.caller.clusterID || m.self != c.to {
		return nil, errHungUp
	}
	c.called = connectionEnd{Member: m, said: m.roster.Introduce(c.caller.self)}
	return nil, nil
}

func (s *Sockets) meet(_ context.Context, _ cluster.NodeID, request []byte) (_ []byte, err error) {
	c, _ := s.connectionOf(request)
	if c.called.Member != s.member {
		return nil, errHungUp
	}
	c.called.leave, err = s.member.roster.Admit(c.caller.self, c.caller.said, c.lane != "", func() { c.called.hungUp = true })
	return nil, err
}

// Call implements rpc.Network.
func (m *Member) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	c := m.connect(to, "")
	if !received(c.ready) {
		if err := m.end.process.Wait(ctx, c.ready, sched.Forever); err != nil {
			return nil, err
		}
	}
	if !c.caller.open() {
		return nil, errHungUp
	}
	reply, err := m.end.Call(ctx, c.called.machine, method, append(c.number[:4:4], request...))
	if err == nil && !c.caller.open() {
		return nil, errHungUp
	}
	return reply, err
}

// Handle implements rpc.Network.
func (m *Member) Handle(method string, h rpc.Handler) {
	m.end.Handle(method, func(ctx context.Context, _ cluster.NodeID, data []byte) ([]byte, error) {
		c, request := m.connectionOf(data)
		if c.called.Member != m || !c.called.open() {
			return nil, errHungUp
		}
		reply, err := h(ctx, c.caller.self, request)
		if !c.called.open() {
			return nil, errHungUp
		}
		return reply, err
	})
}

// Send implements rpc.Network.
func (m *Member) Send(to cluster.NodeID, lane string, message []byte) {
	if c := m.connect(to, lane); received(c.ready) {
		c.send(message)
	} else {
		c.queue = append(c.queue, message)
	}
}

func (c *connection) send(message []byte) {
	if c.caller.open() {
		c.caller.end.Send(c.called.machine, c.lane, append(c.number[:4:4], message...))
	}
}

// Receive implements rpc.Network.
func (m *Member) Receive(lane string, f func(cluster.NodeID, []byte)) {
	m.end.Receive(lane, func(_ cluster.NodeID, data []byte) {
		if c, message := m.connectionOf(data); c.called.Member == m && c.called.open() {
			f(c.caller.self, message)
		}
	})
}
