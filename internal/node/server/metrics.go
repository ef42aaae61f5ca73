package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/model/cluster"
)

// newMetrics returns a registry for one run of the node, as its parts register anew each time.
func (s *server) newMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	with := promauto.With(registry)
	s.credentials.measure(with)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_peer_connections", Help: "Connections that other nodes hold to this one.",
	}, func() float64 { return float64(s.transport.Connections()) })
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "shardline_peer_sent_bytes_total", Help: "Bytes sent to other nodes.",
	}, func() float64 { return float64(s.transport.SentBytes()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_memory_limit_bytes", Help: "The node's --memory.",
	}, func() float64 { return float64(s.cfg.Memory) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_topology_version", Help: "The newest version of the topology that this node knows.",
	}, func() float64 { return float64(s.lobby.topology().Version) })
	for _, state := range []cluster.NodeState{cluster.Active, cluster.Dead, cluster.Draining} {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shardline_nodes", Help: "Members of the cluster.", ConstLabels: prometheus.Labels{"state": state.String()},
		}, func() (count float64) {
			for _, n := range s.lobby.topology().Nodes {
				if n.State == state {
					count++
				}
			}
			return count
		})
	}
	return registry
}
