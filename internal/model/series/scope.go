package series

// Scope is the series that a caller may write. It returns a test of a device's names, or nil if it allows them all.
// A nil Scope allows every series. Neither function may keep its argument.
type Scope func(device []byte) Names

// Names is a test of one device's series, by their names.
type Names func(name []byte) bool

// Of returns the test for a device.
func (s Scope) Of(device []byte) Names {
	if s == nil {
		return nil
	}
	return s(device)
}

// Allows is true of every name if n is nil.
func (n Names) Allows(name []byte) bool { return n == nil || n(name) }
