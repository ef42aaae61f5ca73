package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/shardline/shardline/internal/api/admin"
)

type placeCommand struct {
	Label string `arg:"" optional:"" help:"The label, such as farm."`
	None  bool   `env:"-" help:"Spread the devices over all nodes again."`
	Wait  bool   `env:"-" help:"Return once every device is in its new group."`
}

func (*placeCommand) Help() string {
	return `Devices that share the label's value are kept on few nodes, so that a dashboard of them calls only those.
Naming a new label copies nearly all points once, in the background. The cluster serves meanwhile, and no answer changes.
To call that off, name the former label, or give --none if there was none. The devices that have moved then go back.

Examples:

  shardline admin place-by farm --wait
  shardline admin place-by`
}

func (c *placeCommand) Run(ctx context.Context, parent *adminCommand) error {
	if c.None && c.Label != "" {
		return errors.New("give a label or --none, and not both")
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	var change *admin.PlacementChange
	if c.None || c.Label != "" {
		change = &admin.PlacementChange{Label: c.Label}
	}
	p, err := node.Placement(ctx, change)
	if err == nil && c.Wait {
		err = waitUntil(ctx, func() error {
			if p, err = node.Placement(ctx, nil); err == nil && p.WaitingGroups > 0 {
				return &admin.Error{Status: http.StatusConflict, Message: fmt.Sprintf("the devices of %d groups have yet to move", p.WaitingGroups)}
			}
			return err
		})
	}
	if err == nil {
		fmt.Println(describePlacement(p))
	}
	return err
}

func describePlacement(p *admin.Placement) string {
	text := "Devices are placed by no label."
	switch {
	case p.Cells > 0 && p.Label != "":
		text = fmt.Sprintf("Devices are placed by %q, in %d cells.", p.Label, p.Cells)
	case p.Label != "":
		text = fmt.Sprintf("Devices are placed by %q.", p.Label)
	}
	if p.WaitingGroups > 0 {
		text += fmt.Sprintf(" Those of %d groups have yet to move.", p.WaitingGroups)
	} else if p.Transferring {
		text += " Some are moving, to even out the load."
	}
	if p.Failure != "" {
		text += " The last move failed, and will be tried again: " + p.Failure
	}
	return text
}
