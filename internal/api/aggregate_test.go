package api

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/model/chart"
)

func (s *store) Aggregate(context.Context, *chart.AggregateRequest) (*chart.Aggregates, error) {
	return nil, errors.New("aggregates are tested on real nodes, in package e2e")
}
