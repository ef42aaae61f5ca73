package api

import (
	"context"

	"github.com/shardline/shardline/internal/model/chart"
)

func (s *store) Aggregate(context.Context, *chart.AggregateRequest) (*chart.Aggregates, error) {
	panic("aggregates are tested on real nodes, in package e2e")
}
