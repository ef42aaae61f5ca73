package influxql

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
)

// maxFormulaBytes bounds the text of one formula, and so what parsing it takes.
const maxFormulaBytes = 4 << 10

// Formulas compiles those of one derived series, which share their inputs.
type Formulas struct {
	With   map[string]string // binds names to selectors
	Holds  map[string]int64  // gives names their own limits of holding
	Inputs []chart.Input
	names  []string
}

// Names reports whether a formula that was compiled has a name.
func (c *Formulas) Names(name string) bool { return slices.Contains(c.names, name) }

// mistake is what is wrong with a formula. The parser's tree has no positions, so it says which token to look for.
type mistake struct {
	token   ql.Token
	literal string // or "" for any
	why     string
}

func (m *mistake) Error() string { return m.why }

func wrong(token ql.Token, literal, format string, args ...any) (formula.Formula, error) {
	return nil, &mistake{token, literal, fmt.Sprintf(format, args...)}
}

// Compile reads an expression. Its error points at the mistake.
func (c *Formulas) Compile(text string) (formula.Formula, error) {
	if len(text) > maxFormulaBytes {
		return nil, fmt.Errorf("it has %d bytes, and the limit is %d", len(text), maxFormulaBytes)
	}
	if _, err := price(text, nil); err != nil {
		return nil, err
	}
	if at := strings.IndexByte(text, 0); at >= 0 { // the scanner would take it for the end
		return nil, pointAt(text, at, "found a NUL")
	}
	parser := ql.NewParser(strings.NewReader(text))
	e, err := parser.ParseExpr()
	if err != nil {
		parser.Unscan()
	}
	next, place, literal := parser.ScanIgnoreWhitespace()
	if syntax, ok := errors.AsType[*ql.ParseError](err); ok {
		why, _, _ := strings.Cut(syntax.Error(), " at line ")
		return nil, pointAt(text, offsetOf(text, syntax.Pos), why)
	}
	if err != nil {
		return nil, pointAt(text, offsetOf(text, place), err.Error())
	}
	f, err := c.compile(e)
	if m, ok := errors.AsType[*mistake](err); ok {
		return nil, pointAt(text, find(text, m.token, m.literal), m.why)
	}
	if next != ql.EOF {
		return nil, pointAt(text, offsetOf(text, place), fmt.Sprintf("found %.64s, expected an operator", cmp.Or(literal, next.String())))
	}
	if at := find(text, ql.COMMENT, ""); at >= 0 && !strings.Contains(text[:at], "~") { // a pattern may have anything in it
		return nil, pointAt(text, at, "the rest would be a comment, and a formula takes none; write - -x for two minus signs")
	}
	if len(f) > formula.MaxSteps || len(c.Inputs) > chart.MaxInputs {
		return nil, fmt.Errorf("a formula may have %d terms and operators, and a series' formulas may name %d series", formula.MaxSteps, chart.MaxInputs)
	}
	return f, nil
}

func (c *Formulas) compile(e ql.Expr) (formula.Formula, error) {
	if x, ok := numberOf(e); ok {
		return formula.Formula{{Op: formula.Number, Number: x}}, nil
	}
	switch e := e.(type) {
	case *ql.ParenExpr:
		return c.compile(e.Expr)
	case *ql.VarRef:
		return c.name(e, chart.TextTest{})
	case *ql.BinaryExpr:
		if isText(e.LHS) || isText(e.RHS) {
			return c.textTest(e)
		}
		if n := lossyMask(e); n != nil {
			return wrong(e.Op, "", "%v %s", n, maskAdvice)
		}
		return c.apply(e.Op.String(), e.LHS, e.RHS)
	case *ql.Call:
		switch {
		case !isMath(e):
			return wrong(ql.IDENT, e.Name, "%.64s() is no mathematical function, such as abs, sqrt or pow", e.Name)
		case len(e.Args) != formula.Arity(e.Name):
			return wrong(ql.IDENT, e.Name, "%s() takes %d arguments, and has %d", e.Name, formula.Arity(e.Name), len(e.Args))
		}
		return c.apply(e.Name, e.Args...)
	case *ql.StringLiteral:
		return wrong(ql.STRING, e.Val, "a text can only be compared with a name; write a name in double quotes")
	case *ql.DurationLiteral:
		return wrong(ql.DURATIONVAL, "", "a duration is no number")
	case *ql.RegexLiteral:
		return wrong(ql.DIV, "", "a pattern can only follow =~ or !~")
	}
	return wrong(ql.MUL, "", "expected a name, a number or a function")
}

func numberOf(e ql.Expr) (x float64, ok bool) {
	switch e := e.(type) {
	case *ql.NumberLiteral:
		return e.Val, true
	case *ql.IntegerLiteral:
		return float64(e.Val), true
	case *ql.UnsignedLiteral:
		return float64(e.Val), true
	case *ql.BooleanLiteral:
		if e.Val {
			return 1, true
		}
		return 0, true
	}
	return 0, false
}

func isText(e ql.Expr) bool {
	switch e.(type) {
	case *ql.StringLiteral, *ql.RegexLiteral:
		return true
	}
	return false
}

func (c *Formulas) apply(op string, args ...ql.Expr) (f formula.Formula, _ error) {
	for _, arg := range args {
		part, err := c.compile(arg)
		if f = append(f, part...); err != nil {
			return nil, err
		}
	}
	if formula.Arity(op) != len(args) {
		return wrong(ql.EQREGEX, "", "%s takes a name and a /pattern/", op)
	}
	return append(f, formula.Step{Op: formula.Strict(op)}), nil
}

func (c *Formulas) name(ref *ql.VarRef, test chart.TextTest) (formula.Formula, error) {
	in := chart.Input{Field: ref.Val, Text: test, Hold: c.Holds[ref.Val]}
	if bound, ok := c.With[ref.Val]; ok {
		in.Field, in.Selector = "", bound
	} else if err := series.CheckName([]byte(ref.Val)); err != nil {
		return wrong(ql.IDENT, ref.Val, "%v", err)
	}
	if ref.Type != ql.Unknown && ref.Type != ql.AnyField && ref.Type != ql.Float {
		return wrong(ql.DOUBLECOLON, "", "a name is a field, and takes no ::%s; choose by tags in devices", ref.Type)
	}
	c.names = append(c.names, ref.Val)
	at := slices.Index(c.Inputs, in)
	if at < 0 {
		at, c.Inputs = len(c.Inputs), append(c.Inputs, in)
	}
	return formula.OfInput(at), nil
}

// textTest makes an input of the comparison itself, so that formulas need only numbers.
func (c *Formulas) textTest(e *ql.BinaryExpr) (formula.Formula, error) {
	var test chart.TextTest
	putTagFirst(e)
	if text, ok := e.RHS.(*ql.StringLiteral); ok && (e.Op == ql.EQ || e.Op == ql.NEQ) {
		test = chart.TextTest{Op: "=", Operand: text.Val}
	} else if pattern, _ := e.RHS.(*ql.RegexLiteral); pattern != nil && (e.Op == ql.EQREGEX || e.Op == ql.NEQREGEX) {
		test = chart.TextTest{Op: "=~", Operand: pattern.Val.String()}
	}
	ref, ok := e.LHS.(*ql.VarRef)
	if !ok || test.Op == "" {
		token := ql.STRING
		if test.Op != "" {
			token = e.Op
		}
		return wrong(token, "", "a 'text' is compared with a name by = or !=, and a /pattern/ by =~ or !~; write a name in double quotes")
	}
	f, err := c.name(ref, test)
	if e.Op == ql.NEQ || e.Op == ql.NEQREGEX {
		f = append(f, formula.Step{Op: formula.Number}, formula.Step{Op: formula.Strict("=")})
	}
	return f, err
}

// offsetOf returns the byte at one of the scanner's positions.
func offsetOf(text string, place ql.Pos) int {
	var at ql.Pos
	for i, r := range text {
		if at == place {
			return i
		}
		if at.Char++; r == '\n' {
			at = ql.Pos{Line: at.Line + 1}
		}
	}
	return len(text)
}

// find returns where a text first has a token, or -1. It passes over a * or / that follows an operand, as that is no mistake.
func find(text string, token ql.Token, literal string) int {
	for scanner, afterOperand := ql.NewScanner(strings.NewReader(text)), false; ; {
		switch next, place, spelt := scanner.Scan(); {
		case next == ql.EOF:
			return -1
		case next == token && (literal == "" || strings.EqualFold(spelt, literal)) && (!afterOperand || next != ql.MUL && next != ql.DIV):
			at := offsetOf(text, place)
			if next == ql.STRING { // which the scanner places at the character before
				at += max(0, strings.IndexByte(text[at:], '\''))
			}
			return at
		case next != ql.WS:
			afterOperand = next.Precedence() == 0 && next != ql.LPAREN && next != ql.COMMA
		}
	}
}

func pointAt(text string, offset int, why string) error {
	switch {
	case offset < 0:
		return fmt.Errorf("%.200s", why)
	case strings.TrimSpace(text[offset:]) == "":
		return fmt.Errorf("at its end: %.200s", why)
	}
	return fmt.Errorf("at character %d, %.24q: %.200s", utf8.RuneCountInString(text[:offset])+1, text[offset:], why)
}
