package admin

import (
	"context"
	"net/http"
)

// The endpoints that a rename needs beside those of points.
const (
	RenamesPath         = "/api/v1/admin/renames"
	FollowingPath       = "/api/v1/admin/renames/following"
	RetentionLookupPath = "/api/v1/admin/retention/lookup"
)

// RenameChange records that a rename has begun, or has ended.
type RenameChange struct {
	Command string `json:"command"` // which names it, and has neither --merge nor --yes
	Merge   bool   `json:"merge,omitempty"`
	Ended   bool   `json:"ended,omitempty"`
	// SendsLost says that the command carries lost spans along. It is required from cluster version 8 on, and unknown before.
	SendsLost bool `json:"sends_lost,omitempty"`
}

// Renames are those that have begun and not ended.
type Renames struct {
	Commands []string `json:"commands"`
}

// NamedSeries is a series of numbers or of text.
type NamedSeries struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels,omitempty"`
}

// RetentionLookup asks what the rules keep of some series, which need not exist.
type RetentionLookup struct {
	Series []NamedSeries `json:"series"`
}

// Kept answers that. No group has yet expired a point that is younger at the time Reached than its series' Keep.
type Kept struct {
	Reached int64   `json:"reached_ns"`
	Keep    []int64 `json:"keep_ns"` // for each series; zero is for ever
}

// FollowingLookup asks about some of the series that a rename picks.
type FollowingLookup struct {
	Selectors []string          `json:"selectors"`
	Name      string            `json:"name,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	Series    []NamedSeries     `json:"series"`
}

// Following answers that, with an item of Spans, Ahead and Every for each series.
type Following struct {
	// Spans has the first and last times of those in which its points are statistics of points that the rename takes along.
	Spans [][][2]int64 `json:"spans_ns"`
	// Ahead is not zero for a result that no rule would work out again under the new name. The highest must move first.
	Ahead []int `json:"ahead"`
	// Every is the length of the windows of a statistic whose source the rename picks, or zero.
	Every []int64 `json:"every_ns"`
	// Alerts is for all series together. It names those whose conditions read one, and will not under its new name.
	Alerts []string `json:"alerts,omitempty"`
}

// Renames returns the commands of the unfinished ones.
func (c *Client) Renames(ctx context.Context) ([]string, error) {
	var list Renames
	err := c.do(ctx, http.MethodGet, RenamesPath, nil, &list)
	return list.Commands, err
}

// ChangeRename may be repeated.
func (c *Client) ChangeRename(ctx context.Context, change RenameChange) error {
	return c.do(ctx, http.MethodPost, RenamesPath, change, nil)
}

// LookUpRetention reads no clock of this machine or of the node.
func (c *Client) LookUpRetention(ctx context.Context, series []NamedSeries) (*Kept, error) {
	kept := new(Kept)
	return kept, c.do(ctx, http.MethodPost, RetentionLookupPath, RetentionLookup{series}, kept)
}

// LookUpFollowing needs cluster version 8.
func (c *Client) LookUpFollowing(ctx context.Context, lookup FollowingLookup) (*Following, error) {
	following := new(Following)
	return following, c.do(ctx, http.MethodPost, FollowingPath, lookup, following)
}
