package retention

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Policy is a list of rules that is ready to match. The first rule that matches a series decides. If there are two
// lists, the current one and a former one, the series is kept for the longer of their times.
type Policy []compiled

type compiled struct {
	Rule
	filter interface{ Matches(series.Series) bool } // nil if the rule cannot be read
}

// NewPolicy reuses what it can of a known policy, which may be nil.
func NewPolicy(rules []Rule, known Policy) Policy {
	p := make(Policy, len(rules))
	for i, r := range rules {
		c := &p[i]
		c.Rule = r
		var err error
		switch {
		case i < len(known) && known[i].matchesAs(r) && known[i].filter != nil:
			c.filter = known[i].filter
		case r.Current:
			c.filter, err = selector.NewFilter(r.Conditions)
		case r.Parsed || r.Selector == "":
			c.filter, err = selector.NewRelease4Filter(r.Conditions)
		default:
			c.filter, err = selector.ParseLogged(r.Selector)
		}
		if err != nil {
			// A rule that cannot be read might have protected anything: keep all that no earlier rule matches.
			c.filter, c.KeepFrom, c.ClosedNanos = nil, math.MinInt64, 0
		}
	}
	return p
}

// Rules returns the rules as they are stored.
func (p Policy) Rules() (rules []Rule) {
	for _, c := range p {
		rules = append(rules, c.Rule)
	}
	return rules
}

// Keep returns how long a series is kept, in nanoseconds. Zero is forever.
func (p Policy) Keep(s series.Series) int64 { return p.keepAt(p.Place(s, 0)) }

// Place returns the place of the rule that decides for a series, or len(p) if none does and it is kept for ever.
// It does not try the first rules, which must be Common with a policy that gave the series none of them.
func (p Policy) Place(s series.Series, skip int) int {
	if !p.hasTwoLists() || skip == len(p) {
		return p.first(s, skip, len(p))
	}
	split := slices.IndexFunc(p, func(c compiled) bool { return !c.Current })
	current, former := p.first(s, 0, split), p.first(s, split, len(p))
	if shorter(p.keepAt(current), p.keepAt(former)) {
		return former
	}
	return current
}

// first returns the place of the first rule in [from, to) that gets the series, or len(p).
func (p Policy) first(s series.Series, from, to int) int {
	taken := false // by a rule yet to come
	for at := from; at < to; at++ {
		c := &p[at]
		if c.Yields && taken || !c.matches(s) {
			continue
		}
		taken = c.Yields && s.ValueOf(series.PolicyLabel) != "" &&
			slices.ContainsFunc(p[at+1:to], func(later compiled) bool { return later.Takes && later.matches(s) })
		if !taken {
			return at
		}
	}
	return len(p)
}

func (c *compiled) matches(s series.Series) bool { return c.filter == nil || c.filter.Matches(s) }

// KeepFrom returns the cut-off time of the rule at a place.
func (p Policy) KeepFrom(place int) int64 {
	if place == len(p) {
		return math.MinInt64
	}
	return p[place].KeepFrom
}

// OpenFrom returns that of the rule at a place.
func (p Policy) OpenFrom(place int) int64 {
	if place == len(p) {
		return math.MinInt64
	}
	return p[place].OpenFrom()
}

func (p Policy) keepAt(place int) int64 {
	if place == len(p) || p[place].filter == nil {
		return 0
	}
	return p[place].KeepNanos
}

// shorter compares two times to keep, of which zero is the longest.
func shorter(a, b int64) bool { return a != 0 && (b == 0 || a < b) }

// Common returns how many rules at the start get the same series in both policies.
func (p Policy) Common(other Policy) (n int) {
	twoLists := p.hasTwoLists() || other.hasTwoLists() // the times then decide between the lists
	if slices.EqualFunc(p, other, func(a, b compiled) bool {
		return a.matchesAs(b.Rule) && a.Yields == b.Yields && (!twoLists || a.KeepNanos == b.KeepNanos)
	}) {
		return len(p)
	}
	// From the first rule that yields on, a rule's series depend on later ones.
	for !twoLists && n < min(len(p), len(other)) && p[n].matchesAs(other[n].Rule) && !p[n].Yields && !other[n].Yields {
		n++
	}
	return n
}

func (p Policy) hasTwoLists() bool { return len(p) > 0 && p[0].Current != p[len(p)-1].Current }
