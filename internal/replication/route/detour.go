package route

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file detour.go -o detour_gen.go -io=false -tests=false -unexported
//msgp:vartuple relayed
//msgp:ignore detouring anyPath
//msgp:replace cluster.NodeID with:uint32

// When only the link to a leader is cut, nobody deposes it. Calls then go through one of its replicas.
const (
	relayMethod = "route.Relay"

	quickPing   = 100 * time.Millisecond
	patientPing = 300 * time.Millisecond
	pathPause   = 500 * time.Millisecond
)

// relayed is a call to pass on.
type relayed struct {
	To      cluster.NodeID
	Method  string
	Request []byte
}

type detouring struct {
	rpc.Network
	router *Router
}

// Network is the node's network, with the detours that the Router has found. A handler sees a relayed call
// as coming from the relay.
func (r *Router) Network() rpc.Network { return detouring{r.cfg.Net, r} }

func (d detouring) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	d.router.mu.Lock()
	via := d.router.paths[to]
	d.router.mu.Unlock()
	return d.router.callVia(ctx, via, to, method, request)
}

type anyPath struct {
	rpc.Network
	router *Router
	group  cluster.GroupID
}

// AnyPath is Network for a call that is safe to repeat, to a node whose link this one may never have tried.
// If no answer comes soon, the call is also made through the group's other members.
func (r *Router) AnyPath(group cluster.GroupID) rpc.Network { return anyPath{r.Network(), r, group} }

func (a anyPath) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	rt, paths := a.router.cfg.Runtime, a.router.pathsTo(a.group, to)
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	replies, errs := make([][]byte, len(paths)), make([]error, len(paths))
	_ = sched.Each(rt, len(paths), len(paths), func(i int) error {
		if i == 0 {
			replies[i], errs[i] = a.Network.Call(ctx, to, method, request)
		} else if errs[i] = sched.Sleep(ctx, rt, quickPing); errs[i] == nil {
			replies[i], errs[i] = a.router.callVia(ctx, paths[i], to, method, request)
		}
		if errs[i] == nil {
			answered()
		}
		return nil
	})
	first := max(0, slices.Index(errs, nil))
	return replies[first], errs[first]
}

// pathsTo returns zero, for the direct path, and then the group's members that could be relays.
func (r *Router) pathsTo(group cluster.GroupID, target cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Concat([]cluster.NodeID{0}, r.cfg.Topology().Group(group).Members()),
		func(n cluster.NodeID) bool { return n == target || n == r.cfg.Net.Self() })
}

// Detours returns how many nodes this one reaches only through others.
func (r *Router) Detours() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, via := range r.paths {
		if via != 0 {
			n++
		}
	}
	return n
}

// callVia calls directly if via is zero.
func (r *Router) callVia(ctx context.Context, via, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if via == 0 {
		return r.cfg.Net.Call(ctx, to, method, request)
	}
	data, _ := (&relayed{to, method, request}).MarshalMsg(nil) // the generated code cannot fail
	return r.cfg.Net.Call(ctx, via, relayMethod, data)
}

func (r *Router) relay(ctx context.Context, _ cluster.NodeID, data []byte) ([]byte, error) {
	var call relayed
	if _, err := call.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	return r.cfg.Net.Call(ctx, call.To, call.Method, call.Request)
}

func (r *Router) reaches(via, to cluster.NodeID, limit time.Duration) bool {
	ctx, cancel := r.cfg.Runtime.WithTimeout(context.Background(), limit)
	defer cancel()
	_, err := r.callVia(ctx, via, to, liveness.PingMethod, nil)
	return err == nil
}

// Touch makes the cheapest call to a node, for the sake of the connection.
func (r *Router) Touch(ctx context.Context, node cluster.NodeID) {
	ctx, cancel := r.cfg.Runtime.WithTimeout(ctx, patientPing)
	defer cancel()
	_ = r.cfg.Peers.Ping(ctx, node)
}

// doubtPath starts checking the path to a member of the group, unless that is under way.
func (r *Router) doubtPath(group cluster.GroupID, target cluster.NodeID) {
	r.mu.Lock()
	_, checking := r.paths[target]
	if checking || target == r.cfg.Net.Self() {
		r.mu.Unlock()
		return
	}
	r.paths[target] = 0
	r.mu.Unlock()
	r.cfg.Peers.Doubt(target)
	r.cfg.Runtime.Go(func() {
		for detoured := true; detoured; {
			via := r.findRelay(group, target)
			r.setPath(target, via)
			detoured = via != 0
			_ = sched.Sleep(context.Background(), r.cfg.Runtime, pathPause)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.paths, target)
	})
}

// findRelay returns a member that reaches the target while this node does not, or zero. The paths are tried
// at the same time, so that a target which is merely slow, or paused for a moment, fails them alike.
func (r *Router) findRelay(group cluster.GroupID, target cluster.NodeID) cluster.NodeID {
	if !r.isShared(group) && r.reaches(0, target, quickPing) {
		return 0
	}
	paths := r.pathsTo(group, target)
	if len(paths) > 2 && r.isShared(group) {
		paths = []cluster.NodeID{0, paths[1+r.cfg.Runtime.Rand()%uint64(len(paths)-1)]}
	}
	works := make([]bool, len(paths))
	_ = sched.Each(r.cfg.Runtime, len(paths), len(paths), func(i int) error {
		works[i] = r.reaches(paths[i], target, patientPing)
		return nil
	})
	return paths[max(0, slices.Index(works, true))]
}

// setPath abandons the calls that went by a path which has failed.
func (r *Router) setPath(target, via cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.paths[target]
	r.paths[target] = via
	if old == via {
		return
	}
	for _, a := range r.attempts {
		if a.target == target {
			a.abandon()
		}
	}
}
