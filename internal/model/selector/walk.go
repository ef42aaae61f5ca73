package selector

import (
	"regexp/syntax"
	"strings"
	"sync"
	"unicode/utf8"
)

// walk runs a program over a string along all its paths at once, as package regexp does with a long one. Unlike that, it can pause.
type walk struct {
	seen       []uint64 // the last round in which each instruction was reached
	round      uint64
	open, next []uint32 // the instructions that wait for this rune, and for the one after it
	steps      int
}

var walks = sync.Pool{New: func() any { return new(walk) }}

// walk has each of regexp's short cuts, so that a search is no slower for being able to pause.
func (s *Search) walk(text string, pause func() error) (bool, error) {
	if len(text) < s.shortest {
		return false, nil
	}
	w := walks.Get().(*walk)
	defer walks.Put(w)
	if w.next, w.steps = w.next[:0], 0; len(w.seen) < len(s.prog.Inst) {
		w.seen = make([]uint64, len(s.prog.Inst))
	}
	for at := 0; ; {
		if len(w.next) == 0 && s.anchored && at > 0 {
			return false, nil
		} else if len(w.next) == 0 && s.prefix != "" {
			ahead := strings.Index(text[at:], s.prefix)
			if at += ahead; ahead < 0 {
				return false, nil
			}
		}
		if w.open, w.next = w.next, w.open[:0]; at == 0 || !s.anchored {
			w.open = append(w.open, uint32(s.prog.Start))
		}
		r, width := utf8.DecodeRuneInString(text[at:])
		if width == 0 {
			r = noRune
		}
		if found := w.advance(s.prog.Inst, text[:at], r); found || width == 0 {
			return found, nil
		}
		if at += width; w.steps > stepsPerPause {
			if err := pause(); err != nil {
				return false, err
			}
			w.steps = 0
		}
	}
}

// noRune stands before and after a string.
const noRune = -1

// advance takes each open path over a rune, and reports whether one has matched before that.
func (w *walk) advance(program []syntax.Inst, before string, r rune) bool {
	w.round++
	for i := 0; i < len(w.open); i++ {
		for pc := w.open[i]; w.seen[pc] != w.round; w.steps++ {
			w.seen[pc] = w.round
			switch in := &program[pc]; in.Op {
			case syntax.InstMatch:
				return true
			case syntax.InstAlt, syntax.InstAltMatch:
				w.open, pc = append(w.open, in.Arg), in.Out
			case syntax.InstCapture, syntax.InstNop:
				pc = in.Out
			case syntax.InstEmptyWidth:
				last := rune(noRune)
				if before != "" {
					last = rune(before[len(before)-1]) // anchors and boundaries know only ASCII
				}
				if in.MatchEmptyWidth(last, r) {
					pc = in.Out
				}
			default:
				if takes(in, r) {
					w.next = append(w.next, in.Out)
				}
			}
		}
	}
	return false
}

func takes(in *syntax.Inst, r rune) bool {
	switch in.Op {
	case syntax.InstRune1:
		return r == in.Rune[0]
	case syntax.InstRuneAnyNotNL:
		return r != '\n'
	default:
		return in.MatchRune(r)
	}
}

// shortestMatch returns a number of bytes below which no string matches.
func shortestMatch(re *syntax.Regexp) (n int) {
	switch re.Op {
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			if n++; re.Flags&syntax.FoldCase == 0 && r != utf8.RuneError { // or else it may match a shorter one
				n += max(utf8.RuneLen(r)-1, 0)
			}
		}
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return 1
	case syntax.OpRepeat:
		return re.Min * shortestMatch(re.Sub[0])
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			n += shortestMatch(sub)
		}
	case syntax.OpAlternate:
		n = shortestMatch(re.Sub[0])
		for _, sub := range re.Sub[1:] {
			n = min(n, shortestMatch(sub))
		}
	default:
	}
	return n
}
