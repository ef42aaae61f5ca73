package plan

import (
	"slices"

	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Condition is the part of WHERE that the choice of series does not settle, since it is about values.
type Condition struct {
	Formula  formula.Formula
	Operands []fold.Operand
}

// Place returns the number of the input by which a test names an operand. It adds the operand if that is new.
func (c *Condition) Place(o fold.Operand) int {
	if !slices.Contains(c.Operands, o) {
		c.Operands = append(c.Operands, o)
	}
	return slices.Index(c.Operands, o)
}

// Require adds a test that points must pass too. It fails if the condition is then more than the store takes.
func (c *Condition) Require(test formula.Formula) error {
	if len(c.Formula) > 0 {
		test = slices.Concat(c.Formula, test, formula.Formula{{Op: "AND"}})
	}
	c.Formula = test
	if len(c.Operands) > fold.MaxOperands || len(c.Formula) > formula.MaxSteps {
		return refuse("the conditions on values have over %d terms and operators, or over %d fields and tag comparisons",
			formula.MaxSteps, fold.MaxOperands)
	}
	return nil
}

// Fields returns the names of those that it needs.
func (c *Condition) Fields() (names []string) {
	for _, o := range c.Operands {
		if o.Field != "" {
			names = append(names, o.Field)
		}
	}
	return names
}
