package series

// StaleMark ends the name of the series that has a field's stale markers: the times at which Prometheus said that its value
// had ended. Each is stored as a zero. It is written, copied and deleted like a point, but users see only the values that it ends.
const StaleMark = "\xfc"

// IsStale reports whether a name has the StaleMark.
func IsStale[Text string | []byte](name Text) bool {
	return len(name) > 0 && name[len(name)-1] == StaleMark[0]
}

// Stale returns the series of the same field's stale markers.
func (s Series) Stale() Series { return Series{Field(s.Name) + StaleMark, s.Device} }
