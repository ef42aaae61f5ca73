package admin

import "time"

// RetentionRule keeps the series that Selector matches for Keep; zero is forever. An empty Selector matches all.
type RetentionRule struct {
	Selector  string        `json:"selector"`
	Keep      time.Duration `json:"keep_ns"`
	Suspended bool          `json:"suspended,omitempty"` // by a restore or an override; only in answers
	// Unconfirmed says that the rule may have kept more before an upgrade, and still does. Only answers have it.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// RetentionChange sets a rule, or deletes the rule with its selector.
type RetentionChange struct {
	RetentionRule
	Delete bool `json:"delete"`
	// Resume, in place of a rule, applies the rules that are suspended or unconfirmed.
	Resume bool `json:"resume,omitempty"`
	// Reset, in place of a rule, has all cut-offs count from the clocks as they are now.
	Reset bool `json:"reset,omitempty"`
	// Basis, if set, is that of a Loss. The change is then refused if the rules are no longer those that were previewed.
	Basis string `json:"basis,omitempty"`
}

// Loss is the series that would lose points, and those points.
type Loss struct {
	Series int64  `json:"series"`
	Points int64  `json:"points"`
	Spared int64  `json:"spared,omitempty"` // the values that would go with the last points of their devices
	Basis  string `json:"basis"`            // stands for the rules before the change
}
