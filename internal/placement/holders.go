// Package placement decides which nodes hold which replicas and files. It does no I/O.
package placement

import "github.com/shardline/shardline/internal/cluster"

// Holders answers where files belong under one topology. It is safe for concurrent use.
type Holders struct{}

// NewHolders prepares the answers for a topology.
func NewHolders(t *cluster.Topology) *Holders { panic("todo") }

// Of returns the active nodes, in different domains, that should hold a group's files for a window.
func (h *Holders) Of(group cluster.GroupID, window int64) []cluster.NodeID { panic("todo") }
