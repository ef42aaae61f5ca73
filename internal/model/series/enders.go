package series

// Enders returns the other series of the device whose points end the value that s holds: a field's text ends its number, and
// the reverse, and its stale markers end both.
func (s Series) Enders() []Series {
	switch {
	case IsStale(s.Name):
		return nil
	case IsText(s.Name):
		return []Series{s.Numbers(), s.Stale()}
	}
	return []Series{s.Text(), s.Stale()}
}

// EndsAtSameTime reports whether one of the Enders of s also ends a value that begins at its own time. Only a number does.
func EndsAtSameTime(s, ender Series) bool { return IsText(s.Name) && ender == s.Numbers() }
