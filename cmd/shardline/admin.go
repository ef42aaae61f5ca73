package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/api/admin"
)

type adminCommand struct {
	operatorFlags
	Drain        drainCommand        `cmd:"" help:"Start moving a node's replicas and files to other nodes."`
	Undrain      undrainCommand      `cmd:"" help:"Let a draining node take copies again."`
	Remove       removeCommand       `cmd:"" help:"Drain a node, wait for that, and end its membership."`
	Retention    retentionCommand    `cmd:"" help:"Show or change how long points are kept."`
	Offload      offloadCommand      `cmd:"" help:"Keep old points in an object store, and not on the nodes' disks."`
	Upgrade      upgradeCommand      `cmd:"" help:"Show where an upgrade stands, or keep the way back open."`
	PlaceBy      placeCommand        `cmd:"" help:"Show or change the label by which devices are kept together."`
	DeviceLabels deviceLabelsCommand `cmd:"" help:"Show or change the labels that name devices."`
	Delete       deleteCommand       `cmd:"" help:"Delete the points of some series in a range of time."`
	Rename       renameCommand       `cmd:"" help:"Give stored series another name or other labels."`
	Override     overrideCommand     `cmd:"" help:"Go on without nodes that are lost for good, accepting that writes may be lost."`
}

func (*adminCommand) Help() string {
	return `Examples:

  shardline admin remove node-3 --url https://a:8400
  shardline admin retention --keep 90d
  shardline admin retention --keep 1y --match 'vibration{rate="100Hz"}'`
}

type nodeArgument struct {
	Node string `arg:"" help:"The node's name, as status shows it."`
}

func (a nodeArgument) change(ctx context.Context, parent *adminCommand, action admin.NodeAction, outcome string) error {
	node, err := parent.connect(ctx)
	if err == nil && action == admin.Remove {
		err = node.ChangeNode(ctx, a.Node, admin.Drain)
	}
	if err == nil {
		err = waitUntil(ctx, func() error { return node.ChangeNode(ctx, a.Node, action) })
	}
	if err == nil {
		fmt.Println(a.Node, outcome)
	}
	return err
}

type (
	drainCommand   struct{ nodeArgument }
	undrainCommand struct{ nodeArgument }
	removeCommand  struct{ nodeArgument }
)

func (c *drainCommand) Run(ctx context.Context, parent *adminCommand) error {
	return c.change(ctx, parent, admin.Drain, "is draining")
}

func (c *undrainCommand) Run(ctx context.Context, parent *adminCommand) error {
	return c.change(ctx, parent, admin.Undrain, "takes copies again")
}

func (c *removeCommand) Run(ctx context.Context, parent *adminCommand) error {
	return c.change(ctx, parent, admin.Remove, "is removed, and its directory can be deleted")
}

type overrideCommand struct {
	Lost           []string `arg:"" help:"The names of the lost nodes."`
	AcceptDataLoss bool     `required:"" env:"-" help:"Confirm that acknowledged writes may be lost."`
}

func (*overrideCommand) Help() string {
	return `For groups that cannot elect a leader because too many of their nodes are gone. Each is restarted from its
most advanced remaining replica. The lost nodes are removed: empty their directories before starting them again.

Example:

  shardline admin override node-1 node-2 --accept-data-loss`
}

func (c *overrideCommand) Run(ctx context.Context, parent *adminCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	result, err := node.Override(ctx, c.Lost)
	if err != nil {
		return err
	}
	for _, g := range result.Groups {
		fmt.Println(g, "was restarted from one replica")
	}
	if result.RetentionSuspended {
		fmt.Println("retention is suspended, as its rules may be out of date: `shardline admin retention` shows them, and --resume applies them")
	}
	if result.TokensSuspended {
		fmt.Println(tokensSuspended)
	}
	if len(result.Stayed) > 0 {
		fmt.Println("finished an interrupted override; still members, as they answer:", strings.Join(result.Stayed, ", "))
		return nil
	}
	fmt.Println("removed", strings.Join(c.Lost, ", "))
	return nil
}
