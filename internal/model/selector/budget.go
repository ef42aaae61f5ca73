package selector

import (
	"errors"
	"fmt"
	"regexp/syntax"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// MaxRequestBytes bounds the memory of all the selectors and patterns of one request, once they are compiled.
const MaxRequestBytes = 16 << 20

const matcherBytes = 128

var errTooCostly = errors.New("the regular expressions are too costly: use fewer or smaller repetitions")

var errOverBudget = fmt.Errorf("the selectors and patterns would together take over %d MiB once compiled: "+
	"use fewer patterns, or fewer repetitions and Unicode classes in them", MaxRequestBytes>>20)

// Budget prices the selectors and patterns of one request, and compiles none. Add them all before parsing any.
// The zero Budget is empty.
type Budget struct {
	bytes     int64
	unlimited bool
	searches  map[string]bool
}

// Bytes returns the price so far.
func (b *Budget) Bytes() int64 { return b.bytes }

// AddSelectors fails if one is past the limits of a selector, or if the budget is spent.
// It leaves syntax errors to Parse.
func (b *Budget) AddSelectors(texts ...string) (err error) {
	for i := 0; i < len(texts) && err == nil; i++ {
		if sel := parsePlain(texts[i]); sel != nil {
			err = b.Add(plainBytes(texts[i], sel))
		} else if known, ok := parsed.Get(texts[i]); ok {
			err = b.Add(known.bytes)
		} else {
			err = b.addSelector(texts[i])
		}
	}
	return err
}

func (b *Budget) addSelector(text string) error {
	if len(text) > MaxSelectorBytes {
		return fmt.Errorf("the selector has %d bytes, and the limit is %d", len(text), MaxSelectorBytes)
	}
	var item parser.Item
	cost, matchers, inRegex := 0, 0, false
	lexer := parser.Lex(text)
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		if item.Typ == parser.STRING {
			matchers++
			if matchers > MaxMatchers {
				return fmt.Errorf("the selector has more than %d quoted strings", MaxMatchers)
			}
		}
		if item.Typ == parser.STRING && inRegex {
			unquoted, _ := strutil.Unquote(item.Val) // the parser reports a failure
			more, err := b.addPattern(unquoted)
			cost += more
			if cost > MaxRegexCost {
				return errTooCostly
			}
			if err != nil {
				return err
			}
		}
		if item.Typ != parser.COMMENT {
			inRegex = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
		}
	}
	return b.Add(int64(3*len(text) + (matchers+1)*matcherBytes))
}

// AddPattern prices a regular expression that is in no selector.
func (b *Budget) AddPattern(text string) error {
	cost, err := b.addPattern(text)
	if cost > MaxRegexCost {
		return errTooCostly
	}
	return err
}

// AddSearch prices and checks the pattern of a Search, which is compiled only once however often the request has it.
func (b *Budget) AddSearch(text string) error {
	if b.searches[text] {
		return nil
	}
	if b.searches == nil {
		b.searches = map[string]bool{}
	}
	b.searches[text] = true
	before := b.bytes
	if err := b.AddPattern(text); err != nil {
		return err
	}
	tree, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return err
	}
	return b.Add(max(0, patternBytes+measure(tree).bytes-(b.bytes-before))) // AddPattern may have taken it for a list
}

func (b *Budget) addPattern(text string) (cost int, err error) {
	parsing := parsingBytes(text)
	if err := b.Add(parsing); err != nil {
		return 0, err
	}
	p := measurePattern(text)
	return p.cost, b.Add(max(0, p.bytes-parsing))
}

// Add charges for other memory that the request's selection takes.
func (b *Budget) Add(bytes int64) error {
	b.bytes += bytes
	if b.bytes > MaxRequestBytes && !b.unlimited {
		return errOverBudget
	}
	return nil
}
