package admin

import "time"

// Creation asks for a new cluster. A zero Slice or Groups is the default.
type Creation struct {
	Nodes  int           `json:"nodes"` // wait for this many
	Slice  time.Duration `json:"slice_ns"`
	Groups int           `json:"groups"`
}

// Layout is what is fixed when a cluster is created.
type Layout struct {
	ClusterID string        `json:"cluster_id"`
	Slice     time.Duration `json:"slice_ns"`
	Groups    int           `json:"groups"`
}
