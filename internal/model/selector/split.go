package selector

import "slices"

// isPattern reports whether the matcher runs a regular expression, rather than looking the value up in a list.
func (m *Matcher) isPattern() bool { return m.OneOf == nil && m.noneOf == nil }

// Split divides the matchers into those that list their values, and so are quick, and the patterns, of which one
// may take milliseconds over a single value. The selector picks the series that both parts pick.
func (sel Selector) Split() (lists, patterns Selector) {
	if !slices.ContainsFunc(sel, func(m Matcher) bool { return m.isPattern() }) {
		return sel, nil
	}
	for i := range sel {
		if sel[i].isPattern() {
			patterns = append(patterns, sel[i])
		} else {
			lists = append(lists, sel[i])
		}
	}
	return lists, patterns
}
