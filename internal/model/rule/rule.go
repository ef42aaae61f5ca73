// Package rule has what runs by itself in a cluster: alerts, and statistics that are stored. It is the plain data of their
// definitions, of their progress in a home group, and of what users hear of them.
package rule

import (
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
)

// Episodes are stored under this measurement. The label has that of their device.
const (
	EpisodeMeasurement = selector.EpisodeMeasurement
	SourceLabel        = selector.SourceLabel
)

// Rule is a definition as the registry has it. It has an Alert or a Store.
type Rule struct {
	Name   string `json:"name"`
	Alert  *Alert `json:"alert,omitempty"`
	Store  *Store `json:"store,omitempty"`
	Notify string `json:"notify,omitempty"` // the URL of an Alertmanager; statistics keep that of an alert which they replace
	// LacksPassword says that a backup has left it out of Notify.
	LacksPassword bool `json:"lacks_password,omitempty"`

	Owner access.Grant `json:"owner"`
	// Groups is as in access.Caller. Release 0.7.0 did not store it.
	Groups map[string]string `json:"groups,omitempty"`
	// Revocation is the key that the registry's Grants gain once the owner's token is revoked, if that is a named one.
	Revocation string `json:"revocation,omitempty"`
	// Changed is when it came to mean what it does, or was deleted.
	Changed int64 `json:"changed"`
	// Defined is since when an alert about silence has been as it is, also across a deletion. It is the earliest time if its name has
	// had no other, and zero if the definition is from before cluster.Version8.
	Defined int64 `json:"defined,omitempty"`
	// Stopped is when statistics were first found unable to run. Once they have Lapsed, no points wait for them. Both need
	// cluster.Version8, and an owner who is no admin.
	Stopped int64 `json:"stopped,omitempty"`
	Lapsed  bool  `json:"lapsed,omitempty"`
	// Adopted says that any results of its name whose points are lost have a record of that. It needs cluster.Version8.
	Adopted bool `json:"adopted,omitempty"`
	// A rule that is Deleted stays in the registry, to close its alerts and to keep its claims to its results.
	Deleted bool `json:"deleted,omitempty"`
	// The claims are of all definitions that the name has had.
	Wrote    []Claim       `json:"wrote,omitempty"`
	Episodes *EpisodeClaim `json:"episodes,omitempty"`
}

// Claim is the series that statistics may have written.
type Claim struct {
	Store
	Scope []string `json:"scope,omitempty"` // that their owner could read
	// Serial orders the claims to one measurement. A series belongs to the latest that has it.
	Serial uint64 `json:"serial,omitempty"`
}

// EpisodeClaim is to all episodes that have a rule's name.
type EpisodeClaim struct {
	Fields []string `json:"fields,omitempty"` // that they were worked out from, or nil if those may be any
}

// The kinds of rules.
const (
	AlertKind = "alert"
	StoreKind = "store"
)

// Kind returns which it is.
func (r *Rule) Kind() string {
	if r.Store != nil {
		return StoreKind
	}
	return AlertKind
}

// Alert is open for a device while When has held for For, or while none of its Series has had a point for that long.
type Alert struct {
	Devices string           `json:"devices,omitempty"`
	When    string           `json:"when,omitempty"`
	Hold    int64            `json:"hold,omitempty"` // as in chart.Derived
	Holds   map[string]int64 `json:"holds,omitempty"`
	Series  string           `json:"series,omitempty"`
	For     int64            `json:"for,omitempty"`
}

// IsSilence reports whether there is an alert, and it is about a lack of points.
func (a *Alert) IsSilence() bool { return a != nil && a.Series != "" }

// Store keeps functions of each window of some series of one measurement, in another.
type Store struct {
	Series      []string `json:"series"`
	Measurement string   `json:"measurement"` // of those
	Every       int64    `json:"every"`
	Functions   []string `json:"functions"`
	Into        string   `json:"into"`
}

// Aggregation returns what is worked out for each series.
func (s *Store) Aggregation() chart.Aggregation {
	a := chart.Aggregation{Windows: chart.Windows{Every: s.Every}}
	for _, name := range s.Functions {
		f, _ := chart.ParseFunction(name)
		a.Functions |= chart.SetOf(f)
	}
	return a
}

// Application asks for the rules of a file to be stored.
type Application struct {
	File   string `json:"file"` // YAML
	DryRun bool   `json:"dry_run,omitempty"`
}

// Applied is what came of one of them.
type Applied struct {
	Name   string `json:"name"`
	Change string `json:"change"` // created, replaced or unchanged
	Trial  *Trial `json:"trial,omitempty"`
}

// Trial is what a rule would have done in [Start, End).
type Trial struct {
	Kind    string `json:"kind"`
	Start   int64  `json:"start"`
	End     int64  `json:"end"`
	Devices int    `json:"devices"`
	Partial bool   `json:"partial,omitempty"` // there was no time for the other devices
	// An alert has episodes, of which only the first are listed. Statistics have series and points.
	EpisodeCount int       `json:"episode_count"`
	Episodes     []Episode `json:"episodes,omitempty"`
	Series       int       `json:"series"`
	Points       int       `json:"points"`
}

// Episode is a time for which a condition held on a device.
type Episode struct {
	Labels map[string]string `json:"labels"`
	Start  int64             `json:"start"`
	End    int64             `json:"end"`
}

// The states of a rule, from the best to the worst.
const (
	OK             = "ok"
	Idle           = "idle" // on a standby
	CatchingUp     = "catching up"
	CannotNotify   = "cannot notify"
	CannotEvaluate = "cannot evaluate"
)

// Status is how a rule is doing.
type Status struct {
	Name   string        `json:"name"`
	Kind   string        `json:"kind"`
	Owner  string        `json:"owner"`
	State  string        `json:"state"`
	Reason string        `json:"reason,omitempty"`
	Lag    time.Duration `json:"lag_ns"`
	Open   int           `json:"open"` // alerts
	// LeftOut counts the final windows that have no statistics, or the final starts and ends that episodes lack.
	LeftOut int `json:"left_out"`
}

// Alerts lists those that are open.
type Alerts struct {
	Open []Open `json:"alerts"`
	// Until is set if some group's leader did not answer, or is late. The list then lacks what has happened since that time.
	Until int64 `json:"until,omitempty"`
	// Unevaluated says that the list may be wrong, as a rule that may read the caller's series is not evaluated up to the present.
	Unevaluated bool `json:"unevaluated,omitempty"`
}

// Open is an alert that is open for a device.
type Open struct {
	Rule   string            `json:"rule"`
	Labels map[string]string `json:"labels"`
	Since  int64             `json:"since"`  // when its condition began to hold, or the last point before its silence
	Fields []string          `json:"fields"` // that the rule reads there
}
