package api

import (
	"context"
	"net/http"
)

// gatewayHeader is on a large cluster's answers to readers. It says "busy" or "calm".
const gatewayHeader = "X-Shardline-Gateway"

// Gateways steers the clients of a large cluster to a few nodes, whose connections and lists of labels then stay warm.
type Gateways interface {
	// State must be cheap.
	State() (large, busy bool)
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
	if large, busy := s.Gateways.State(); large && busy {
		w.Header().Set(gatewayHeader, "busy")
	} else if large {
		w.Header().Set(gatewayHeader, "calm")
	}
}
