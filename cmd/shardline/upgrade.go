package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/api/admin"
)

type upgradeCommand struct {
	Hold    bool `env:"-" xor:"hold" help:"Keep the cluster at its version, so that nodes can go back to the older release."`
	Release bool `env:"-" xor:"hold" help:"End that. The version rises once every node runs the newer release."`
}

func (*upgradeCommand) Help() string {
	return `The cluster's version decides which formats the nodes write. It rises by itself when all of them can read newer ones,
and the older release then no longer starts.

Examples:

  shardline admin upgrade --hold
  shardline admin upgrade --release`
}

func (c *upgradeCommand) Run(ctx context.Context, parent *adminCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	var change *admin.VersionChange
	if c.Hold || c.Release {
		change = &admin.VersionChange{Hold: c.Hold}
	}
	v, err := node.Version(ctx, change)
	if err == nil {
		fmt.Println(describeVersion(v))
	}
	return err
}

func describeVersion(v *admin.ClusterVersion) string {
	const shown = 10
	text := fmt.Sprintf("The cluster is at version %d.", v.InUse)
	if v.Held {
		text += " It is held there until `shardline admin upgrade --release`."
	}
	switch {
	case len(v.Older) > shown:
		text += fmt.Sprintf(" Version %d needs a newer release on %d nodes.", v.Newest, len(v.Older))
	case len(v.Older) > 0:
		text += fmt.Sprintf(" Version %d needs a newer release on %s.", v.Newest, strings.Join(v.Older, ", "))
	case v.Newest > v.InUse && v.Held:
		text += fmt.Sprintf(" Every node knows version %d.", v.Newest)
	case v.Newest > v.InUse:
		text += fmt.Sprintf(" It moves to %d as soon as every node is running.", v.Newest)
	}
	return text
}
