package exec

import (
	"math"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// plainFloat computes arithmetic on bare floats. Its result is right if it is finite.
// Whatever needs care, such as a null, an overflow or a division by zero, makes it NaN or infinite.
type plainFloat func(row) float64

// withPlainFloats tries a row's arithmetic on bare floats before it turns to careful, which has all the rules.
func withPlainFloats(c *tree.Call, careful evaluator) evaluator {
	plain := plainFloatOf(c, plainDepth)
	if plain == nil {
		return careful
	}
	return func(in row) (value.Value, error) {
		if x := plain(in); x-x == 0 {
			return value.NewFloat(x), nil
		}
		return careful(in)
	}
}

// withPlainComparison does the same for a condition that compares two such floats.
func withPlainComparison(e tree.Expr, careful evaluator) evaluator {
	c, ok := e.(*tree.Call)
	if !ok {
		return careful
	}
	outcomes, ok := function.Outcomes(c.Func)
	if !ok {
		return careful
	}
	left, right := plainFloatOf(c.Args[0], plainDepth), plainFloatOf(c.Args[1], plainDepth)
	if left == nil || right == nil {
		return careful
	}
	return func(in row) (value.Value, error) {
		if x, y := left(in), right(in); x-x == y-y {
			return value.NewBool(outcomes[count(x >= y)+count(x > y)]), nil
		}
		return careful(in)
	}
}

// plainDepth bounds the work that is done twice for a row that needs care.
const plainDepth = 8

var notPlain = math.NaN()

// plainFloatOf returns nil unless e is arithmetic on columns and constants, of at most some depth.
func plainFloatOf(e tree.Expr, depth int) plainFloat {
	if e.Type() != value.Float8 || depth == 0 {
		return nil
	}
	switch e := e.(type) {
	case *tree.Column:
		i := e.Index
		return func(in row) float64 {
			if in[i].IsNull() {
				return notPlain
			}
			return in[i].Float()
		}
	case *tree.Const:
		if x := e.Value.Float(); !e.Value.IsNull() {
			return func(row) float64 { return x }
		}
	case *tree.Call:
		var args []plainFloat
		for _, arg := range e.Args {
			if args = append(args, plainFloatOf(arg, depth-1)); args[len(args)-1] == nil {
				return nil
			}
		}
		switch len(args) {
		case 1:
			return plainUnary(e.Func.Name, args[0])
		case 2:
			return plainBinary(e.Func.Name, args[0], args[1])
		}
	}
	return nil
}

func plainUnary(name string, x plainFloat) plainFloat {
	switch name {
	case "-":
		return func(in row) float64 { return -x(in) }
	case "abs":
		return func(in row) float64 { return math.Abs(x(in)) }
	case "floor":
		return func(in row) float64 { return math.Floor(x(in)) }
	case "round":
		return func(in row) float64 { return math.RoundToEven(x(in)) }
	}
	return nil
}

func plainBinary(name string, x, y plainFloat) plainFloat {
	switch name {
	case "+":
		return func(in row) float64 { return x(in) + y(in) }
	case "-":
		return func(in row) float64 { return x(in) - y(in) }
	case "*":
		return func(in row) float64 {
			a, b := x(in), y(in)
			if product := a * b; product != 0 || a == 0 || b == 0 {
				return product
			}
			return notPlain
		}
	case "/":
		return func(in row) float64 {
			a, b := x(in), y(in)
			if quotient := a / b; (quotient != 0 || a == 0) && b-b == 0 {
				return quotient
			}
			return notPlain
		}
	}
	return nil
}
