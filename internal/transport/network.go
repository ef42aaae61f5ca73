package transport

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/rpc"
)

// Directory returns a node's address, or "" if it is unknown.
type Directory func(cluster.NodeID) string

// Network is one run of one node on a Transport. It implements rpc.Network.
type Network struct {
	t         *Transport
	self      cluster.NodeID
	clusterID string
	addr      Directory
	ctx       context.Context // ends with Close
	cancel    context.CancelFunc
	methods   registry[rpc.Handler]
	receivers registry[func(cluster.NodeID, []byte)]

	mu    sync.Mutex
	lanes map[laneKey]*lane
}

var errClosed = cluster.Errorf(cluster.Unavailable, "the node is not running")

// Open makes the Transport answer as a node, in place of any earlier Network.
func (t *Transport) Open(clusterID uint64, self cluster.NodeID, addr Directory) *Network {
	n := &Network{t: t, self: self, clusterID: strconv.FormatUint(clusterID, 16), addr: addr, lanes: map[laneKey]*lane{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	t.network.Store(n)
	return n
}

// Close drops the lanes and refuses new calls.
func (n *Network) Close() {
	n.t.network.CompareAndSwap(n, nil)
	n.cancel()
}

// Self implements rpc.Network.
func (n *Network) Self() cluster.NodeID { return n.self }

// Handle implements rpc.Network.
func (n *Network) Handle(method string, h rpc.Handler) { n.methods.set(method, h) }

// Call implements rpc.Network.
func (n *Network) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if n.ctx.Err() != nil {
		return nil, errClosed
	}
	if to == n.self {
		return n.callSelf(ctx, method, request)
	}
	addr := n.addr(to)
	if addr == "" {
		return nil, cluster.Errorf(cluster.Unavailable, "node %d has no known address", to)
	}
	reply, err := n.t.call(ctx, addr, callPrefix+method, n.route(to), request)
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return reply, err
}

// callSelf needs a goroutine because the handler may be stuck in the disk when ctx ends.
func (n *Network) callSelf(ctx context.Context, method string, request []byte) ([]byte, error) {
	var (
		reply []byte
		err   error
		done  = make(chan struct{})
	)
	go func() {
		defer close(done)
		reply, err = n.run(ctx, n.self, method, request)
	}()
	select {
	case <-done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err != nil {
		return nil, cluster.AsError(err)
	}
	return reply, nil
}

// run calls a handler, whose context also ends with the Network.
func (n *Network) run(ctx context.Context, from cluster.NodeID, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	return dispatch(ctx, &n.methods, from, method, request)
}

func (n *Network) route(to cluster.NodeID) string {
	return n.clusterID + " " + strconv.Itoa(int(n.self)) + " " + strconv.Itoa(int(to))
}

// admit checks a request's route, and returns its sender. n is nil while no node runs.
func (n *Network) admit(route string) (cluster.NodeID, error) {
	if n == nil {
		return 0, errClosed
	}
	clusterID, rest, _ := strings.Cut(route, " ")
	from, to, _ := strings.Cut(rest, " ")
	if clusterID != n.clusterID {
		return 0, errors.New("the node at this address belongs to another cluster")
	}
	if to != strconv.Itoa(int(n.self)) {
		return 0, fmt.Errorf("node %d has the address of node %s", n.self, to)
	}
	id, err := strconv.ParseUint(from, 10, 32)
	return cluster.NodeID(id), err
}
