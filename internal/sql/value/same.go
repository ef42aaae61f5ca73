package value

// Same reports whether w is a copy of v. It is quick, and may be false of values that are equal but were made apart.
func (v Value) Same(w Value) bool { return v.word == w.word && v.ref == w.ref }
