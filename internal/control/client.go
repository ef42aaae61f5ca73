// Package control is the one Raft group that keeps the topology and commits cuts, and each node's link to it.
package control

import (
	"context"

	"github.com/shardline/shardline/internal/cluster"
)

// Client is a node's link to the control group. Its calls retry until ctx ends.
type Client struct{}

// Topology returns the newest layout that this node knows. It is cheap, and never nil once the node has joined.
func (c *Client) Topology() *cluster.Topology { panic("todo") }

// ReadCut returns a cut at least as new as any that was committed before the call. Do not change it.
func (c *Client) ReadCut(ctx context.Context) (cluster.Cut, error) { panic("todo") }

// KnownCut returns the newest cut that this node has seen, or nil.
func (c *Client) KnownCut() cluster.Cut { panic("todo") }

// Cover returns once a committed cut covers all the positions. Concurrent calls share one entry.
func (c *Client) Cover(ctx context.Context, positions []cluster.Position) error { panic("todo") }

// TopologyFile is the name of the copy of the topology in a node's directory.
const TopologyFile = "topology"
