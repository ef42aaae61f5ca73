package selector

import (
	"math"
	"regexp/syntax"
	"slices"
	"strings"
)

const (
	// unicodeClassCost is the cost of a class such as \pL, which expands to kilobytes.
	unicodeClassCost = 50
	// A pattern is kept as a list if it has no more values than this, or than it spells out.
	shortList = 256
	// garbagePerByte is how much the compiler may copy and drop for each byte of the price.
	garbagePerByte = 64

	// These are upper bounds on memory, which TestPriceCoversMemory checks.
	patternBytes     = 2048
	instructionBytes = 128
	classRuneBytes   = 16
	classBytes       = 24 << 10 // of the largest Unicode class
	listedBytes      = 24       // for each value, besides its text
)

// pattern is a regular expression that has been parsed and measured, but not compiled.
type pattern struct {
	cost  int            // see MaxRegexCost
	bytes int64          // of memory, once it is ready to match
	list  *syntax.Regexp // nil unless it is a list of values
}

// measurePattern leaves syntax errors to the compiler.
func measurePattern(text string) pattern {
	classes := unicodeClasses(text)
	p := pattern{cost: unicodeClassCost * classes, bytes: int64(classes) * classBytes}
	if p.cost > MaxRegexCost { // too costly even to parse
		return p
	}
	re, err := syntax.Parse(text, syntax.Perl|syntax.DotNL)
	if err != nil {
		return p
	}
	size := measure(re)
	p.cost += size.cost
	p.bytes = size.copied / garbagePerByte
	count, length := countValues(re, true, true)
	if count <= float64(max(shortList, strings.Count(text, "|")+1)) {
		// A list is compiled too, but that is garbage at once, and has no repetition to make it large.
		p.list, p.bytes = re, p.bytes+int64(float64(count*listedBytes)+float64(length*1.25))
		return p
	}
	p.bytes += patternBytes + size.bytes
	if size.choices {
		p.bytes += shortList * int64(size.size) // the compiler may list the values of a part
	}
	return p
}

func unicodeClasses(text string) int { return strings.Count(text, `\p`) + strings.Count(text, `\P`) }

// parsingBytes prices what is costly even to parse: Unicode classes, and ranges past ASCII whose case may be
// folded, which is done one character at a time.
func parsingBytes(text string) int64 {
	classes := unicodeClasses(text)
	if strings.Contains(text, "(?") {
		for _, end := range strings.Split(text, "-")[1:] {
			end = strings.TrimPrefix(end, `\`)
			if strings.HasPrefix(end, "x{") || end != "" && end[0] >= 0xe0 {
				classes++
			}
		}
	}
	return int64(classes) * classBytes
}

// extent is the size of a regular expression once its repetitions are expanded.
type extent struct {
	size, cost int
	choices    bool
	bytes      int64
	copied     int64 // by the compiler, which lists the values of a concatenation anew for each of its parts
}

func measure(re *syntax.Regexp) (e extent) {
	for _, sub := range re.Sub {
		s := measure(sub)
		e = extent{e.size + s.size, e.cost + s.cost, e.choices || s.choices, e.bytes + s.bytes, e.copied + s.copied}
	}
	e.bytes += instructionBytes
	switch re.Op {
	case syntax.OpLiteral:
		e.size, e.bytes = len(re.Rune), int64(len(re.Rune))*instructionBytes
	case syntax.OpStar, syntax.OpPlus, syntax.OpQuest:
		e.size, e.cost, e.bytes = e.size+1, e.cost+1, 2*e.bytes
	case syntax.OpRepeat:
		times := max(re.Min, re.Max, 1)
		e.size *= times
		e.cost, e.bytes = e.size, 2*e.bytes*int64(times)
	case syntax.OpConcat:
		e.size = max(e.size, 1)
		if e.choices {
			e.copied += int64(max(0, len(re.Sub)-garbagePerByte)) * int64(e.size) * shortList
		}
	case syntax.OpCapture:
		e.bytes += instructionBytes // one for each end
	case syntax.OpCharClass, syntax.OpAlternate:
		e.size, e.choices = max(e.size, 1), true
		e.bytes += int64(len(re.Rune))*classRuneBytes + int64(len(re.Sub))*instructionBytes
	default:
		e.size = max(e.size, 1)
	}
	return e
}

// countValues returns how many values appendValues would give, and their total length. The count is infinite if
// it cannot list them. first and last say whether re is at an end of the whole pattern, where an anchor is idle.
func countValues(re *syntax.Regexp, first, last bool) (count, length float64) {
	switch op := re.Op; {
	case op == syntax.OpEmptyMatch, op == syntax.OpBeginText && first, op == syntax.OpEndText && last:
		return 1, 0
	case op == syntax.OpLiteral && re.Flags&syntax.FoldCase == 0:
		return 1, float64(len(string(re.Rune)))
	case op == syntax.OpCharClass && len(re.Rune) > 0 && re.Rune[len(re.Rune)-1] < 0xd800: // below the surrogates
		for pair := range slices.Chunk(re.Rune, 2) {
			count += float64(pair[1] - pair[0] + 1)
		}
		return count, 3 * count
	case op == syntax.OpCapture, op == syntax.OpAlternate, op == syntax.OpQuest:
		for _, sub := range re.Sub {
			c, l := countValues(sub, first, last)
			count, length = count+c, length+l
		}
		if op == syntax.OpQuest {
			count++
		}
		return count, length
	case op == syntax.OpConcat:
		count = 1
		for i, sub := range re.Sub {
			c, l := countValues(sub, first && i == 0, last && i == len(re.Sub)-1)
			count, length = count*c, float64(length*c)+float64(l*count)
		}
		return count, length
	}
	return math.Inf(1), 0
}

// appendValues appends every value that re matches, perhaps twice. countValues must have counted them.
func appendValues(values []string, re *syntax.Regexp) []string {
	switch re.Op {
	case syntax.OpLiteral:
		return append(values, string(re.Rune))
	case syntax.OpCharClass:
		for pair := range slices.Chunk(re.Rune, 2) {
			for r := pair[0]; r <= pair[1]; r++ {
				values = append(values, string(r))
			}
		}
		return values
	case syntax.OpConcat:
		return appendProduct(values, re.Sub)
	}
	for _, sub := range re.Sub {
		values = appendValues(values, sub)
	}
	if re.Op == syntax.OpQuest || len(re.Sub) == 0 {
		values = append(values, "")
	}
	return values
}

// appendProduct appends the values of a concatenation. It goes by halves, or each part would copy all the text before it.
func appendProduct(values []string, parts []*syntax.Regexp) []string {
	if len(parts) == 1 {
		return appendValues(values, parts[0])
	}
	heads, tails := appendProduct(nil, parts[:len(parts)/2]), appendProduct(nil, parts[len(parts)/2:])
	for _, head := range heads {
		for _, tail := range tails {
			values = append(values, head+tail)
		}
	}
	return values
}

// values returns all that the pattern matches, sorted and each once, or nil if it is no list.
func (p pattern) values() []string {
	if p.list == nil {
		return nil
	}
	values := appendValues(nil, p.list)
	slices.Sort(values)
	return slices.Clone(slices.Compact(values))
}
