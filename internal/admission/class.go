// Package admission decides which requests run, which wait and which are refused.
package admission

// Class is a kind of query. Each waits in queues of its own.
type Class uint8

const (
	Planning  Class = iota // not known yet
	Panel                  // a few series
	Dashboard              // up to a few hundred
	History                // the same, over very many raw points
	Huge
	Listing
	Export
	Sending // an answer that waits for its client
)

var classNames = [...]string{"planning", "panel", "dashboard", "history", "huge", "listing", "export", "sending"}

func (c Class) String() string { return classNames[c] }
