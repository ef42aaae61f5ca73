package selector

import "regexp/syntax"

// Branches counts what a selector's patterns may have to try at each character of a value: their repetitions,
// alternatives, groups and anchors, with x{n} written out. Lists of values, and what cannot be parsed, count nothing.
func Branches(text string) (count int) {
	sel, _ := Parse(text)
	for _, m := range sel {
		if m.compiled == nil {
			continue
		}
		re, _ := syntax.Parse(m.compiled.text, syntax.Perl|syntax.DotNL) // it has been compiled
		program, _ := syntax.Compile(re.Simplify())
		for _, instruction := range program.Inst {
			switch instruction.Op {
			case syntax.InstAlt, syntax.InstAltMatch, syntax.InstCapture, syntax.InstEmptyWidth, syntax.InstNop:
				count++
			}
		}
	}
	return count
}
