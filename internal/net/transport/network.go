package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Directory returns a node's address, or "" if it is unknown.
type Directory func(cluster.NodeID) string

// Network is one run of one node on a Transport. It implements rpc.Network.
type Network struct {
	t         *Transport
	self      cluster.NodeID
	clusterID uint64
	addr      Directory
	roster    rpc.Roster
	ctx       context.Context // ends with Close
	cancel    context.CancelFunc
	methods   registry[rpc.Handler]
	receivers registry[func(cluster.NodeID, []byte)]

	mu    sync.Mutex
	lanes map[laneKey]*lane
}

var errClosed = cluster.Errorf(cluster.Unavailable, "the node is not running")

// Open makes the Transport answer as a node, in place of any earlier Network. It talks with the processes that runs admits.
func (t *Transport) Open(clusterID uint64, self cluster.NodeID, addr Directory, runs rpc.Roster) *Network {
	n := &Network{t: t, self: self, clusterID: clusterID, addr: addr, roster: runs, lanes: map[laneKey]*lane{}}
	n.ctx, n.cancel = context.WithCancel(t.ctx)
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
func (n *Network) Handle(method string, h rpc.Handler) {
	n.methods.set(method, func(ctx context.Context, from cluster.NodeID, request []byte) ([]byte, error) {
		n.t.Received.WithLabelValues(method).Inc()
		return h(ctx, from, request)
	})
}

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
	peer, err := n.endpoint(to)
	if err != nil {
		return nil, err
	}
	reply, err := n.t.call(ctx, peer, method, request)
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer close(done)
		reply, err = dispatch(ctx, &n.methods, n.self, method, request)
	}()
	select {
	case <-done:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.ctx.Done():
		return nil, errClosed
	}
	if err != nil {
		return nil, cluster.AsError(err)
	}
	return reply, nil
}

func (n *Network) endpoint(to cluster.NodeID) (endpoint, error) {
	addr := n.addr(to)
	if addr == "" {
		return endpoint{}, cluster.Errorf(cluster.Unavailable, "the node with ID %d has no known address", to)
	}
	return endpoint{addr, route{n.clusterID, n.self, to}, n}, nil
}

// admit checks that a connection is meant for this node. n is nil while no node runs.
func (n *Network) admit(r route) error {
	switch {
	case n == nil:
		return errClosed
	case r.clusterID != n.clusterID:
		return errors.New("the node at this address belongs to another cluster")
	case r.to != n.self:
		return fmt.Errorf("the node at this address has the ID %d, not %d", n.self, r.to)
	}
	return nil
}
