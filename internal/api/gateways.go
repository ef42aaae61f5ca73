package api

import (
	"context"
	"fmt"
	"net/http"
)

// These are on a large cluster's answers to readers and to health checks. The first says "busy" or "calm". The second has the
// cluster's ID, as a listed address may lead a client to another cluster.
const gatewayHeader, clusterHeader = "X-Shardline-Gateway", "X-Shardline-Cluster"

// Gateways steers the clients of a large cluster to a few nodes, whose connections and lists of labels then stay warm.
type Gateways interface {
	// State must be cheap.
	State() (clusterID uint64, large, busy bool)
	List() GatewayList
}

// GatewayList has nodes' HTTP addresses, as HOST:PORT.
type GatewayList struct {
	Self     string   `json:"self"`
	Gateways []string `json:"gateways"` // the best first
	First    int      `json:"first"`    // how many to use until they are busy
}

func (s *server) listGateways(context.Context, *response, *http.Request) (any, error) {
	if s.Gateways == nil {
		return nil, errNotJoined
	}
	return s.Gateways.List(), nil
}

func (s *server) tellOfGateways(w *response) {
	if s.Gateways == nil {
		return
	}
	id, large, busy := s.Gateways.State()
	if !large {
		return
	}
	state := "calm"
	if busy {
		state = "busy"
	}
	w.Header().Set(gatewayHeader, state)
	w.Header().Set(clusterHeader, fmt.Sprintf("%016x", id))
}
