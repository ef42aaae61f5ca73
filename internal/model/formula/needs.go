package formula

// Needs tells what a Valid formula of Strict operators gives while one input is null, whatever the others are.
// isNull says that it is surely null, and isUntrue that it is surely null or zero.
func (f Formula) Needs(input int) (isNull, isUntrue bool) {
	type outcome struct{ isNull, isUntrue bool }
	var stack []outcome
	for _, s := range f {
		takes := Arity(s.Op)
		if takes == 0 {
			is := s == OfInput(input)[0]
			stack = append(stack, outcome{is, is})
			continue
		}
		a, b := stack[len(stack)-takes], stack[len(stack)-1]
		out := outcome{a.isNull || b.isNull, a.isNull || b.isNull}
		switch s.Op {
		case strictPrefix + "AND":
			out = outcome{a.isNull && b.isNull, a.isUntrue || b.isUntrue}
		case strictPrefix + "OR":
			out = outcome{a.isNull && b.isNull, a.isUntrue && b.isUntrue}
		}
		stack = append(stack[:len(stack)-takes], out)
	}
	return len(f) > 0 && stack[0].isNull, len(f) > 0 && stack[0].isUntrue
}
