package admin

import (
	"context"
	"net/http"
)

// VersionPath shows the cluster's version, and holds it.
const VersionPath = "/api/v1/admin/version"

// ClusterVersion is where an upgrade stands.
type ClusterVersion struct {
	InUse  int      `json:"in_use"`
	Newest int      `json:"newest"` // that any member knows
	Older  []string `json:"older"`  // the members that do not know it
	Held   bool     `json:"held"`
}

// VersionChange holds the cluster at its version, or releases it.
type VersionChange struct {
	Hold bool `json:"hold"`
}

// Version returns the cluster's version, after making the change, if there is one.
func (c *Client) Version(ctx context.Context, change *VersionChange) (*ClusterVersion, error) {
	v := new(ClusterVersion)
	if change == nil {
		return v, c.do(ctx, http.MethodGet, VersionPath, nil, v)
	}
	return v, c.do(ctx, http.MethodPost, VersionPath, change, v)
}
