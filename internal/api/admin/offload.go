package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// OffloadPath shows and changes which windows are kept in an object store.
const OffloadPath = "/api/v1/admin/offload"

// OffloadChange leaves as it is what it does not name.
type OffloadChange struct {
	To          string         `json:"to,omitempty"`       // file:///DIR or s3://BUCKET/PREFIX
	Endpoint    string         `json:"endpoint,omitempty"` // if given, it must be the nodes' own
	Region      string         `json:"region,omitempty"`
	Addressing  string         `json:"addressing,omitempty"`
	After       *time.Duration `json:"after_ns,omitempty"`
	DeleteAfter *time.Duration `json:"delete_after_ns,omitempty"`
	Off         bool           `json:"off,omitempty"`
	TakeOver    bool           `json:"take_over,omitempty"`
}

// Offload is where offloading stands. Sizes are of one copy.
type Offload struct {
	To          string        `json:"to"` // empty while it is off
	After       time.Duration `json:"after_ns"`
	DeleteAfter time.Duration `json:"delete_after_ns"`
	Former      []string      `json:"former_stores"` // that may still have objects
	// Shared says that a copy of the cluster needs the store's objects too, so that none is deleted.
	Shared bool `json:"shared"`

	Files         int64 `json:"files"`
	Bytes         int64 `json:"bytes"`
	DueFiles      int64 `json:"due_files"`
	DueBytes      int64 `json:"due_bytes"`
	RecalledFiles int64 `json:"returning_files"`
	RecalledBytes int64 `json:"returning_bytes"`
	// Leftovers counts the files that have yet to go from their former places. Done says that there are none, and that nothing is due.
	// A Status does not ask the nodes for theirs, and is never Done.
	Leftovers int64 `json:"leftover_files,omitempty"`
	Done      bool  `json:"done,omitempty"`
	// Mark is for OffloadSince.
	Mark string `json:"mark,omitempty"`

	CacheBytes  int64 `json:"cache_bytes"`
	CacheHits   int64 `json:"cache_hits"` // since each node started
	CacheMisses int64 `json:"cache_misses"`

	Problems []string `json:"problems"`
}

// Offload returns where offloading stands, after making the change, if there is one.
func (c *Client) Offload(ctx context.Context, change *OffloadChange) (*Offload, error) {
	o := new(Offload)
	if change == nil {
		return o, c.do(ctx, http.MethodGet, OffloadPath, nil, o)
	}
	return o, c.do(ctx, http.MethodPost, OffloadPath, change, o)
}

// OffloadSince takes the Mark of the last answer, if any. Leftovers and Done then leave out what has fallen due since the first.
func (c *Client) OffloadSince(ctx context.Context, mark string) (*Offload, error) {
	if mark == "" {
		return c.Offload(ctx, nil)
	}
	o := new(Offload)
	return o, c.do(ctx, http.MethodGet, OffloadPath+"?since="+url.QueryEscape(mark), nil, o)
}

// Seal returns once every point acknowledged before the call is in slices.
func (c *Client) Seal(ctx context.Context) error {
	return c.do(ctx, http.MethodPost, sealPath, nil, nil)
}
