package admin

import (
	"context"
	"net/http"
)

// PlacementPath shows the label by which devices are placed, and changes it.
const PlacementPath = "/api/v1/admin/placement"

// Placement is how far the devices that share a label's value have been brought together.
type Placement struct {
	Label         string `json:"label"`
	Cells         int    `json:"cells"`             // zero in a cluster that is too small for two
	WaitingGroups int    `json:"waiting_groups"`    // whose devices are yet to be placed by the label
	Transferring  bool   `json:"transferring"`      // devices are being copied to other groups
	Failure       string `json:"failure,omitempty"` // of the last try at that
}

// PlacementChange names a label, or none.
type PlacementChange struct {
	Label string `json:"label"`
}

// Placement returns the placement, after making the change, if there is one.
func (c *Client) Placement(ctx context.Context, change *PlacementChange) (*Placement, error) {
	p := new(Placement)
	if change == nil {
		return p, c.do(ctx, http.MethodGet, PlacementPath, nil, p)
	}
	return p, c.do(ctx, http.MethodPost, PlacementPath, change, p)
}
