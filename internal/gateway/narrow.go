package gateway

import (
	"github.com/shardline/shardline/internal/model/cluster"
)

// narrow returns selectors that pick only readable series. Each round that sends selectors to the home groups begins with it, and
// byHome asks no group about any other series. So to the rest of a query, those do not exist.
func (q *query) narrow(selectors []string) ([]string, error) {
	if q.readable == nil {
		return selectors, nil
	}
	narrowed, err := q.readable.Narrow(selectors)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series, with the token's scope: %v", err)
	}
	return narrowed, nil
}
