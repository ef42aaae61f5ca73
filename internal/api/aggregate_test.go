package api

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/fold"
)

func (s *store) Aggregate(context.Context, *chart.AggregateRequest) (*chart.Aggregates, error) {
	return nil, errors.New("aggregates are tested on real nodes, in package e2e")
}

func (s *store) Fold(context.Context, *fold.Request) (*fold.Answer, error) {
	return nil, errors.New("folds are tested on real nodes, in package e2e")
}

func (*store) States(context.Context, *chart.StatesRequest) (*chart.States, error) {
	return nil, errors.New("states are tested on real nodes, in package e2e")
}
