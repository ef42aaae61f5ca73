package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
)

// newMetrics returns a registry for one run of the node, as its parts register anew each time.
func (s *server) newMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	with := promauto.With(impatient{registry})
	s.credentials.measure(with)
	registry.MustRegister(s.transport.Received)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_audit_waiting", Help: "Records of the audit trail that this node could not store yet.",
	}, func() float64 { return float64(s.trail.Waiting()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_peer_connections", Help: "Connections that other nodes hold to this one.",
	}, func() float64 { return float64(s.transport.Connections()) })
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "shardline_peer_sent_bytes_total", Help: "Bytes sent to other nodes.",
	}, func() float64 { return float64(s.transport.SentBytes()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_memory_limit_bytes", Help: "The node's --memory.",
	}, func() float64 { return float64(s.cfg.Memory) })
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "shardline_memory_brake_seconds_total", Help: "Time for which queries and large writes were held up, because the heap was past its limit.",
	}, func() float64 { return s.braked().Seconds() })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_topology_version", Help: "The newest version of the topology that this node knows.",
	}, func() float64 { return float64(s.member.Topology().Version) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_groups", Help: "Raft groups in the cluster, with the control group.",
	}, func() float64 { return float64(len(s.member.Topology().Groups) + 1) })
	flag := func(name, help string, is func(*node.Node) bool) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if n := s.node.Load(); n != nil && is(n) {
				return 1
			}
			return 0
		})
	}
	flag("shardline_node_open", "0 while this node has no cluster, or its disk has failed.", func(*node.Node) bool { return true })
	flag("shardline_node_stuck", "1 while a replica or the log makes no progress.", func(n *node.Node) bool { return n.Stuck() != nil })
	flag("shardline_node_ready", "1 while /ready says so.", func(n *node.Node) bool { return n.Ready() == nil })
	for _, state := range []cluster.NodeState{cluster.Active, cluster.Dead, cluster.Draining} {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shardline_nodes", Help: "Members of the cluster.", ConstLabels: prometheus.Labels{"state": state.String()},
		}, func() (count float64) {
			for _, n := range s.member.Topology().Nodes {
				if n.State == state {
					count++
				}
			}
			return count
		})
	}
	return registry
}
