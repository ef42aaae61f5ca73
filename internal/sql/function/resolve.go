package function

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Resolve chooses the signature for arguments of the given types, among the built-in ones and some further ones.
// The result has one parameter for each argument. It follows the chapter "Type Conversion" of PostgreSQL's manual.
func Resolve(name string, args []value.Type, further []*tree.Function) (*tree.Function, error) {
	if f := ofAnyTypes(name, args); f != nil {
		return f, nil
	}
	f, err := choose(name, args, slices.Concat(builtIn()[name], further))
	if isDoubtful(name, args, f) {
		return nil, &value.Error{Code: value.FeatureNotSupported, Message: Describe(name, args) + " is not supported", Hint: "Add a cast."}
	}
	return f, err
}

// polymorphic functions have one signature for all types in PostgreSQL, and one for each here.
var polymorphic = strings.Fields(`array_agg array_append array_prepend array_cat array_position first_value last_value nth_value lag lead
	mode percentile_cont percentile_disc -> ->>`)

// isDoubtful reports whether PostgreSQL may choose other than f, which may be nil.
// For a polymorphic function it finds a common type by other rules, which agree with ours only on plain numbers and times.
func isDoubtful(name string, args []value.Type, f *tree.Function) bool {
	switch {
	case name == "||" && slices.Contains(args, value.Char):
		return true
	case !slices.Contains(polymorphic, name) && (name != "||" || f == nil || f.Result.Elem() == 0) || len(args) == 0:
		return false
	case args[0] == value.Unknown, IsOrderedSet(name) && slices.Contains(args, value.Unknown):
		return true
	}
	for i := 0; f != nil && !strings.HasPrefix(name, "->") && i < len(args); i++ {
		if param := f.Params[i]; args[i] != param && args[i] != value.Unknown && !slices.Contains(numberTypes, param) && !slices.Contains(momentTypes, param) {
			return true
		}
	}
	return false
}

func choose(name string, args []value.Type, all []*tree.Function) (*tree.Function, error) {
	var candidates []*tree.Function
	for _, f := range all {
		if f = withArity(f, len(args)); f != nil {
			candidates = append(candidates, f)
		}
	}
	exact := args
	if isOperator(name) && len(args) == 2 && args[0] != args[1] {
		if i := slices.Index(args, value.Unknown); i >= 0 {
			exact = []value.Type{args[1-i], args[1-i]}
		}
	}
	for _, f := range candidates {
		if slices.Equal(f.Params, exact) {
			return f, nil
		}
	}
	candidates = slices.DeleteFunc(candidates, func(f *tree.Function) bool { return !accepts(f, args) })
	if len(candidates) == 0 {
		return nil, &value.Error{Code: value.FeatureNotSupported, Message: Describe(name, args) + " does not exist or is not supported", Hint: hintFor(all)}
	}
	if candidates = narrow(candidates, args); len(candidates) != 1 {
		return nil, &value.Error{Code: value.AmbiguousFunction, Message: Describe(name, args) + " is not unique", Hint: "Add a cast."}
	}
	return candidates[0], nil
}

// Describe names a call for an error's message.
func Describe(name string, args []value.Type) string {
	names := make([]string, len(args))
	for i, t := range args {
		names[i] = t.String()
	}
	switch {
	case !isOperator(name):
		return "function " + name + "(" + strings.Join(names, ", ") + ")"
	case len(args) == 1:
		return "operator " + name + " " + names[0]
	}
	return "operator " + strings.Join(names, " "+name+" ")
}

func isOperator(name string) bool { return strings.ContainsAny(name, "+-*/<>=~!@#%^&|`?") }

func hintFor(signatures []*tree.Function) string {
	const mostListed = 6
	if len(signatures) == 0 || len(signatures) > mostListed {
		return ""
	}
	var listed []string
	for _, f := range signatures {
		listed = append(listed, Describe(f.Name, f.Params))
	}
	return "Add a cast, to use " + strings.Join(listed, ", or ") + "."
}

func withArity(f *tree.Function, n int) *tree.Function {
	if len(f.Params) == n {
		return f
	}
	if !f.Variadic || n < len(f.Params) {
		return nil
	}
	longer := *f
	longer.Params = slices.Concat(f.Params, slices.Repeat(f.Params[len(f.Params)-1:], n-len(f.Params)))
	return &longer
}

func accepts(f *tree.Function, args []value.Type) bool {
	for i, param := range f.Params {
		if param != value.Unknown && !isImplicit(args[i], param) {
			return false
		}
	}
	return true
}

func isPreferred(t value.Type) bool {
	switch t {
	case value.Bool, value.Float8, value.OID, value.Text, value.Timestamptz, value.Interval:
		return true
	}
	return false
}

// narrow keeps the best of the signatures that accept the arguments.
func narrow(candidates []*tree.Function, args []value.Type) []*tree.Function {
	candidates = withMost(candidates, args, func(arg, param value.Type) bool { return arg == param })
	candidates = withMost(candidates, args, func(arg, param value.Type) bool {
		return arg == param || isPreferred(param) && param.Category() == arg.Category()
	})
	if len(candidates) > 1 {
		candidates = byCategoryOfUnknowns(candidates, args)
	}
	known := slices.Compact(slices.DeleteFunc(slices.Clone(args), func(t value.Type) bool { return t == value.Unknown }))
	if len(candidates) > 1 && len(known) == 1 {
		same := slices.Repeat(known, len(args))
		return slices.DeleteFunc(candidates, func(f *tree.Function) bool { return !accepts(f, same) })
	}
	return candidates
}

// withMost keeps the signatures in which the most arguments of known type are good.
func withMost(candidates []*tree.Function, args []value.Type, good func(arg, param value.Type) bool) []*tree.Function {
	var best []*tree.Function
	most := -1
	for _, f := range candidates {
		n := 0
		for i, arg := range args {
			if arg != value.Unknown && good(arg, f.Params[i]) {
				n++
			}
		}
		if n > most {
			best, most = nil, n
		}
		if n == most {
			best = append(best, f)
		}
	}
	return best
}

// byCategoryOfUnknowns takes each unknown argument for a string if any signature does, or else for the category that all agree on.
func byCategoryOfUnknowns(candidates []*tree.Function, args []value.Type) []*tree.Function {
	kept := slices.Clone(candidates)
	for i, arg := range args {
		if arg != value.Unknown {
			continue
		}
		some := func(is func(value.Type) bool) bool {
			return slices.ContainsFunc(candidates, func(f *tree.Function) bool { return is(f.Params[i]) })
		}
		category := candidates[0].Params[i].Category()
		if some(func(t value.Type) bool { return t.Category() == value.Strings }) {
			category = value.Strings
		} else if some(func(t value.Type) bool { return t.Category() != category }) {
			return candidates
		}
		preferred := some(func(t value.Type) bool { return t.Category() == category && isPreferred(t) })
		kept = slices.DeleteFunc(kept, func(f *tree.Function) bool {
			return f.Params[i].Category() != category || preferred && !isPreferred(f.Params[i])
		})
	}
	if len(kept) == 0 {
		return candidates
	}
	return kept
}

// CommonType is the type that the branches of a construct such as CASE or UNION take.
func CommonType(construct string, types []value.Type) (value.Type, error) {
	common := value.Unknown
	for _, t := range types {
		switch {
		case t == value.Unknown || t == common:
		case common == value.Unknown:
			common = t
		case t.Category() != common.Category():
			return 0, value.Errorf(value.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, t)
		case !isPreferred(common) && Casts(common, t, Implicit) && !Casts(t, common, Implicit):
			common = t
		}
	}
	if common == value.Unknown {
		return value.Text, nil
	}
	return common, nil
}

// ofAnyTypes makes the signature of a function whose body must know its arguments' types, or returns nil.
func ofAnyTypes(name string, args []value.Type) *tree.Function {
	params := slices.Clone(args)
	for i, t := range params {
		if t == value.Unknown {
			params[i] = value.Text
		}
	}
	f := &tree.Function{Name: name, Params: params, Result: value.Text, TakesNulls: true, Stable: true}
	switch {
	case name == "concat" && len(args) > 0:
		f.Eval = func(s *value.Settings, a []value.Value) (value.Value, error) { return joinTexts(s, params, a, "") }
	case name == "concat_ws" && len(args) > 1 && params[0] == value.Text:
		f.Eval = func(s *value.Settings, a []value.Value) (value.Value, error) {
			if a[0].IsNull() {
				return value.Null, nil
			}
			return joinTexts(s, params[1:], a[1:], a[0].Text())
		}
	case name == "pg_typeof" && len(args) == 1:
		f.Result = value.Regtype
		f.Eval = func(*value.Settings, []value.Value) (value.Value, error) { return value.NewInt(int64(args[0])), nil }
	default:
		return nil
	}
	return f
}
