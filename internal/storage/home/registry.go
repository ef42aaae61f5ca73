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
	if err == nil && put.Space == registry.Rules {
		err = s.announceRules(ctx)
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

// announceRules has all nodes look for rules from now on.
func (s *Service) announceRules(ctx context.Context) error {
	if s.Control.Topology().HasRules {
		return nil
	}
	return s.Control.Edit(ctx, func(t *cluster.Topology) error {
		if !t.Has(cluster.Version7) {
			return cluster.Errorf(cluster.BadRequest, "rules need cluster version %d: finish the upgrade first", cluster.Version7)
		}
		t.HasRules = true
		return nil
	})
}

func (s *Service) serveScan(ctx context.Context, scan *registry.Scan) (*registry.Page, error) {
	r, err := s.registrar(scan.Space)
	if err == nil {
		err = s.Host.WaitApplied(ctx, registry.Group, scan.Index)
	}
	if err != nil {
		return nil, err
	}
	page := r.state.RegistryPage(scan.Space, scan.After)
	if applied := r.state.Stats().Applied; cluster.Leapt(scan.Index, applied) { // the cover suspends the grants, if it must
		page.Restarted, err = true, r.cover(ctx, applied)
	}
	return page, err
}

// Registry is state.State.Registry of a group that this node leads.
func (s *Service) Registry(group cluster.GroupID) ([][]registry.Item, error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, err
	}
	return r.state.Registry(), nil
}
