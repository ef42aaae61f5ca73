package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/shardline/shardline/client"
)

// formulaFlags put a formula in place of the stored series.
type formulaFlags struct {
	Expr      string            `group:"Formulas" placeholder:"FORMULA" env:"-" help:"Take this formula, such as 'bearing - ambient', of each device that the selectors match."`
	Where     string            `group:"Formulas" placeholder:"CONDITION" env:"-" help:"Keep its points only while this holds, such as \"mode = 'RUN'\"."`
	With      map[string]string `group:"Formulas" placeholder:"NAME=SELECTOR" mapsep:"none" env:"-" help:"Bind a name in it to one series of any device. May be repeated."`
	Name      string            `group:"Formulas" env:"-" help:"The name of its series (default: formula)."`
	InputHold holdFlag          `group:"Formulas" placeholder:"DURATION" env:"-" help:"The longest that a value of its inputs holds, or forever (default: each field's stored hold)."`
}

// apply turns the selectors of a scope into the formula's devices.
func (f *formulaFlags) apply(scope *client.Scope) error {
	if f.Expr == "" && (f.Where+f.Name != "" || len(f.With) > 0 || f.InputHold != 0) {
		return errors.New("--where, --with, --name and --input-hold need --expr, which may be just the name of a field")
	}
	if f.Expr == "" {
		return nil
	}
	for _, devices := range scope.Selectors {
		scope.Derived = append(scope.Derived, client.Derived{
			Name: cmp.Or(f.Name, "formula"), Expr: f.Expr, Devices: devices, Where: f.Where, With: f.With, Hold: time.Duration(f.InputHold),
		})
	}
	scope.Selectors = nil
	return nil
}
