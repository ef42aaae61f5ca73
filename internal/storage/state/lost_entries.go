package state

import (
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file lost_entries.go -o lost_entries_gen.go -io=false -tests=false -unexported
//msgp:vartuple KeepLosses storedLosses storedLoss forgottenLoss

const kindKeepLosses byte = 77

// KeepLosses begins the record of lost spans, with all that may have been lost so far. It needs cluster.Version8.
type KeepLosses struct {
	// Now is zero unless the cluster has had rules. Their results may then rest on points that were lost before the others came here.
	Now int64
}

func (*KeepLosses) kind() byte { return kindKeepLosses }

type storedLosses struct {
	Indexed   []storedLoss    // by series, and then by index
	Forgotten []forgottenLoss // by name
	Unnamed   retention.Spans
	Policies  [][]retention.Rule
}

// storedLoss is a series' record from the entry at Index on.
type storedLoss struct {
	Series           uint32
	Index            uint64
	Form             uint8
	Spans, Undeleted retention.Spans
	Sent, Erased     retention.Spans // whatever the form
	Value            *retention.Value
}

// The forms of a storedLoss.
const (
	lossInFull      uint8 = iota
	lossUndeleted         // its Undeleted is its Spans
	lossAsLastGiven       // both are those of the one before
)

// forgottenLoss is the record of a series that is not in the index.
type forgottenLoss struct {
	Series           series.Series
	Spans, Undeleted retention.Spans
	From             uint64 // the entry that brought it
	Until            uint64 // the one that gave its device away, if any has
	Sent, Erased     retention.Spans
	Value            *retention.Value
}
