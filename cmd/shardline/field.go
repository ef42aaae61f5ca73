package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/shardline/shardline/internal/api/admin"
)

type fieldCommand struct {
	operatorFlags

	Set   fieldSetCommand   `cmd:"" help:"Store how long a field's values hold, or its unit."`
	Unset fieldUnsetCommand `cmd:"" help:"Forget a field's hold, its unit, or by default both."`
	List  fieldListCommand  `cmd:"" help:"Show the stored holds and units."`
}

func (*fieldCommand) Help() string {
	return `A hold or a unit is for all series of that name. A request's own hold comes before the stored one.

Examples:

  shardline field set power --hold 30m --unit kW
  shardline field set mode --hold forever
  shardline field unset power --hold
  shardline field list`
}

type fieldFlags struct {
	Name string `arg:"" help:"The field, as in power."`
	Yes  bool   `env:"-" help:"End a hold of forever, though retention then deletes the values that it spared."`
}

// change makes a change to the field, and shows the result.
func (f *fieldFlags) change(ctx context.Context, parent *fieldCommand, hold, unit *string) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	change := admin.FieldChange{Name: f.Name, Hold: hold, Unit: unit}
	fields, err := node.ChangeFields(ctx, &admin.FieldChanges{Fields: []admin.FieldChange{change}, Yes: f.Yes})
	if err != nil {
		return err
	}
	return printFields(fields)
}

type fieldSetCommand struct {
	fieldFlags
	Hold *string `env:"-" placeholder:"DURATION" help:"A value holds at most this long, such as 10m. With forever, retention also spares the last one."`
	Unit *string `env:"-" placeholder:"TEXT" help:"The unit that the page shows, such as kW."`
}

func (c *fieldSetCommand) Run(ctx context.Context, parent *fieldCommand) error {
	isBlank := func(text *string) bool { return text != nil && strings.TrimSpace(*text) == "" }
	switch {
	case c.Hold == nil && c.Unit == nil:
		return errors.New("give --hold, --unit or both")
	case isBlank(c.Hold) || isBlank(c.Unit):
		return errors.New("--hold or --unit is blank: `shardline field unset` forgets one")
	}
	return c.change(ctx, parent, c.Hold, c.Unit)
}

type fieldUnsetCommand struct {
	fieldFlags
	Hold bool `env:"-" help:"Forget its hold."`
	Unit bool `env:"-" help:"Forget its unit."`
}

func (c *fieldUnsetCommand) Run(ctx context.Context, parent *fieldCommand) error {
	var hold, unit *string
	if c.Hold || !c.Unit {
		hold = new("")
	}
	if c.Unit || !c.Hold {
		unit = new("")
	}
	return c.change(ctx, parent, hold, unit)
}

type fieldListCommand struct{}

func (*fieldListCommand) Run(ctx context.Context, parent *fieldCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	fields, err := node.Fields(ctx)
	if err != nil {
		return err
	}
	return printFields(fields)
}

func printFields(fields []admin.Field) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "FIELD\tHOLD\tUNIT")
	for _, f := range fields {
		fmt.Fprintf(w, "%s\t%s\t%s\n", f.Name, cmp.Or(f.Hold, "-"), cmp.Or(f.Unit, "-"))
	}
	return w.Flush()
}

type deviceLabelsCommand struct {
	Add    []string `env:"-" sep:"none" placeholder:"LABEL" help:"A label whose values tell devices apart. May be repeated."`
	Remove []string `env:"-" sep:"none" placeholder:"LABEL" help:"A label that does not. May be repeated."`
}

func (*deviceLabelsCommand) Help() string {
	return `A total over several series is answered only if such a label tells them apart. Add one that names a thing which is
measured, and none whose value changes over a device's life, such as a mode or a firmware version.

Example:

  shardline admin device-labels --add inverter`
}

func (c *deviceLabelsCommand) Run(ctx context.Context, parent *adminCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	var change *admin.DeviceLabelsChange
	if len(c.Add)+len(c.Remove) > 0 {
		change = &admin.DeviceLabelsChange{Add: c.Add, Remove: c.Remove}
	}
	labels, err := node.DeviceLabels(ctx, change)
	for _, label := range labels {
		fmt.Println(label)
	}
	return err
}
