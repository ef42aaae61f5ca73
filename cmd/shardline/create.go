package main

import (
	"context"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

type createCommand struct {
	operatorFlags
	Nodes int `required:"" help:"Wait until this many nodes have been started."`
	layoutFlags
}

func (*createCommand) Help() string {
	return `Start the nodes first, all with the same --seed. Then run this once, against any of them.
It refuses if a seed has a cluster already, or does not answer.

Example:

  shardline create --url https://a:8400 --nodes 6`
}

func (c *createCommand) Run(ctx context.Context) error {
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	if err := node.Create(ctx, admin.Creation{Nodes: c.Nodes, Slice: time.Duration(c.Slice), Groups: int(c.Groups), PlaceBy: c.PlaceBy}); err != nil {
		return err
	}
	return waitUntil(ctx, func() error {
		layout, err := node.Writable(ctx)
		if err == nil {
			fmt.Printf("created cluster %s with %d groups and slices of %s\n", layout.ClusterID, layout.Groups, longDuration(layout.Slice))
		}
		return err
	})
}
