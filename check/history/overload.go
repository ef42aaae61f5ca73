package history

import "time"

// Overload is what happened while the nodes were given more work than their cores can do.
type Overload struct {
	// Flood is the requests that made the excess, and Dashboards those of another client beside them.
	Flood, Dashboards []Outcome
	// Capacity is the dashboards a second that the nodes had answered just before, if the flood was of those.
	Capacity float64 `json:",omitempty"`
	// Crowd says that the flood came from many clients, so that any client's reads may be refused.
	Crowd bool `json:",omitempty"`

	Elections               int
	PeakMemory, MemoryLimit int64 // anonymous bytes of one node
}

// Outcome is a request of an overload. Its points are not recorded, as they are the same every time.
type Outcome struct {
	Wait   time.Duration // until the answer began; for another client's dashboard, until it ended
	Status int           // zero if no answer came
	Code   string        `json:",omitempty"`
	Left   bool          `json:",omitempty"` // the client gave up on purpose
	Wrong  string        `json:",omitempty"` // what is wrong with the answer
}
