package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// StandbyPath shows and changes how a cluster follows another's backups.
const StandbyPath = "/api/v1/admin/standby"

// StandbyChange has either From or Promote.
type StandbyChange struct {
	From       string `json:"from,omitempty"`
	Region     string `json:"region,omitempty"`
	Addressing string `json:"addressing,omitempty"`
	Cluster    string `json:"cluster,omitempty"`
	Tokens     bool   `json:"tokens,omitempty"`
	Overwrite  bool   `json:"overwrite,omitempty"`
	// Era, if set, is that of a Standby. The order is refused if the cluster has been promoted or restored since.
	// It goes in the query, which release 0.6.0 ignores.
	Era string `json:"-"`

	Promote Promotion `json:"promote,omitempty"`
}

// Promotion says with which points a standby becomes a cluster of its own.
type Promotion string

// The choices.
const (
	PromoteNewest Promotion = "newest" // those of the newest backup, or else of the newest that can be read
	PromoteShown  Promotion = "shown"  // those that queries see
	PromoteAsIs   Promotion = "as_is"  // whatever an unfinished round has left
)

// Standby is where following stands. A cluster that is no standby has at most the Backup that it began with, and LeftBehind.
type Standby struct {
	From      string        `json:"from,omitempty"`
	Cluster   string        `json:"cluster,omitempty"`
	Tokens    bool          `json:"tokens,omitempty"`
	Backup    string        `json:"backup,omitempty"`  // that queries see
	Lag       time.Duration `json:"lag_ns,omitempty"`  // its age
	Settled   bool          `json:"settled,omitempty"` // it is of Cluster, and its boards and tokens have come too
	Next      string        `json:"next,omitempty"`    // that a round is copying
	Promoting bool          `json:"promoting,omitempty"`
	Trouble   string        `json:"trouble,omitempty"`
	// LeftBehind says what a promotion could not copy, and why.
	LeftBehind string `json:"left_behind,omitempty"`
	// Era changes with each promotion and each whole restore.
	Era string `json:"era,omitempty"`
}

// Standby returns where following stands, after making the change, if there is one.
func (c *Client) Standby(ctx context.Context, change *StandbyChange) (*Standby, error) {
	s := new(Standby)
	if change == nil {
		return s, c.do(ctx, http.MethodGet, StandbyPath, nil, s)
	}
	path := StandbyPath
	if change.Era != "" {
		path += "?era=" + url.QueryEscape(change.Era)
	}
	return s, c.do(ctx, http.MethodPost, path, change, s)
}
