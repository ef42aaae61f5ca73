package gateway

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Only an export that asks for stale markers gets them. That is how a rename moves them, and how a standby compares them.

// refuseMarkers is for any other query.
func refuseMarkers(scope *chart.Scope) error {
	if scope.NamesMarkers() {
		return cluster.Errorf(cluster.BadRequest, "type: only an export brings stale markers")
	}
	return nil
}

// checkMarkers is for an export. A node of the release before would send numbers in their place.
func (q *query) checkMarkers() error {
	switch {
	case !q.scope.NamesMarkers():
	case !q.has(cluster.Version7):
		return cluster.Errorf(cluster.BadRequest, "type: the cluster stores stale markers only once its upgrade is complete")
	case len(q.scope.Derived) > 0:
		return cluster.Errorf(cluster.BadRequest, "type: an export of stale markers takes no formula")
	}
	return nil
}
