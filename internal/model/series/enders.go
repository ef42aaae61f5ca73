package series

// Enders returns the other series of the device whose points end the value that s holds: a field's text ends its number, and
// the reverse.
func (s Series) Enders() []Series {
	if IsText(s.Name) {
		return []Series{s.Numbers()}
	}
	return []Series{s.Text()}
}

// EndsAtSameTime reports whether one of the Enders of s also ends a value that begins at its own time. Only a number does.
func EndsAtSameTime(s, ender Series) bool { return IsText(s.Name) && ender == s.Numbers() }
