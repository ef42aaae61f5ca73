package retention

import "github.com/shardline/shardline/internal/model/series"

//go:generate go tool msgp -file spared.go -o spared_gen.go -io=false -tests=false
//msgp:vartuple Value Spared

// Value is a point that was its series' last expired one. It still holds, but is no point any more. The zero Value is none.
type Value struct {
	Has  bool
	T    int64
	V    float64 // of text, the spell.Code
	Text string
}

// Within reports whether there is a value, and its time lies in [first, last].
func (v Value) Within(first, last int64) bool { return v.Has && first <= v.T && v.T <= last }

// Outlasts reports whether there is a value, and it is later than another if that is one.
func (v Value) Outlasts(other Value) bool { return v.Has && (!other.Has || v.T > other.T) }

// Spared is a Value of one series. In a list, those of a series follow each other by time.
type Spared struct {
	Series series.Series
	Value  Value
}
