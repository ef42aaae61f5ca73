package home

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

func (s *Service) registrar(table registry.Space) (*replica, error) {
	if table >= registry.Spaces {
		return nil, cluster.Errorf(cluster.BadRequest, "the registry has no table %d", table)
	}
	return s.leader(registry.Group)
}

func (s *Service) servePut(ctx context.Context, put *registry.Put) (*registry.Outcome, error) {
	r, err := s.registrar(put.Space)
	if err == nil && put.IsByReader() {
		err = r.checkDisks(space.Full)
	}
	if err != nil {
		return nil, err
	}
	entry := &state.Put{Put: *put}
	index, result, err := r.propose(ctx, entry, nil)
	if err != nil {
		return nil, err
	}
	return &result.Put, r.makeFinal(ctx, index)
}

func (s *Service) serveScan(ctx context.Context, scan *registry.Scan) (*registry.Page, error) {
	r, err := s.registrar(scan.Space)
	if err == nil {
		err = s.Host.WaitApplied(ctx, registry.Group, scan.Index)
	}
	if err != nil {
		return nil, err
	}
	return r.state.RegistryPage(scan.Space, scan.After), nil
}

// Registry is state.State.Registry of a group that this node leads.
func (s *Service) Registry(group cluster.GroupID) ([][]registry.Item, error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, err
	}
	return r.state.Registry(), nil
}
