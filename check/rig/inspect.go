package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
)

// Inspect looks for bugs that the answers need not show, since another copy takes over: a task that has panicked, and a
// replica that differs from its leader.
func (c *Cluster) Inspect(ctx context.Context) error {
	differing, err := c.Total(ctx, "shardline_replicas_differing")
	if differing > 0 {
		err = errors.Join(err, fmt.Errorf("%d replicas differ from their leaders", differing))
	}
	for _, n := range c.nodes {
		log, failed := os.ReadFile(n.disk + ".log")
		if bytes.Contains(log, []byte("a task has panicked")) {
			failed = fmt.Errorf("%s has panicked; see %s.log", n.name, n.disk)
		}
		err = errors.Join(err, failed)
	}
	return err
}
