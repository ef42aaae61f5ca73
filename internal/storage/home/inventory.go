package home

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

// LocalFiles returns the slices of this node's replica, however far behind that is, unless it still has a version.
func (s *Service) LocalFiles(group cluster.GroupID, unless uint64) (list state.FileList, changed bool) {
	if r := s.replica(group); r != nil {
		return r.state.FilesUnless(unless)
	}
	return list, false
}

// LocalStats returns the counters of this node's replica of a group, or zero if it has none.
func (s *Service) LocalStats(group cluster.GroupID) (stats state.Counters) {
	if r := s.replica(group); r != nil {
		return r.state.Stats()
	}
	return stats
}

// serveInventory compares a node's files with the manifest.
func (s *Service) serveInventory(ctx context.Context, req *repair.InventoryRequest) (*repair.Inventory, error) {
	r, err := s.leader(req.Group)
	offloads := s.currentLayout().Offload != nil
	if err == nil && (req.Restoring || offloads) { // a deposed leader may not know that a slice has come back
		err = s.Host.ReadBarrier(ctx, req.Group)
	}
	if err != nil {
		return nil, err
	}
	reply := repair.Inventory{Applied: r.state.Stats().Applied, Overridden: cluster.Leapt(0, s.Host.Status(req.Group).Term)}
	if jobs := r.trustingJobs(); len(jobs) > 0 {
		reply.OldestJob = slices.Min(jobs)
	}
	layout, has := s.currentLayout(), r.state.Judge(manifest.Listing{Sound: req.Sound, Damaged: req.Damaged}, req.Checksums)
	var elsewhere []state.FileInfo
	reply.Missing, elsewhere, reply.Dead = r.state.Inventory(req.Node, has)
	if offloads {
		reply.Offloaded, reply.Kept = r.needlessCopies(req.Node, slices.Concat(has.Sound, has.Damaged))
	}
	if len(reply.Dead) > 0 && r.keepsForHeir(req.Node) {
		reply.Dead, reply.Kept = nil, true
	}
	for _, f := range elsewhere {
		// A move copies files first and logs them later, so a copy that is where it belongs must stay.
		if !slices.Contains(layout.Holders.OfStripe(req.Group, f.Window, layout.StripeOf(f.Ref, f.Window, f.Extent)), req.Node) {
			reply.Surplus = append(reply.Surplus, *f.Ref)
		}
	}
	reply.Heirs = r.state.Children() // after the files, so that it has every child that began with them
	if len(reply.Dead)+len(reply.Surplus)+len(reply.Offloaded) > 0 && r.makeFinal(ctx, reply.Applied) != nil {
		reply.Dead, reply.Surplus, reply.Offloaded, reply.Kept = nil, nil, nil, true
	}
	r.mover.Report(req.Node, has, &reply)
	return &reply, nil
}

func (s *Service) serveHolders(ctx context.Context, req *repair.Group) (*repair.Holders, error) {
	r, err := s.leader(req.ID)
	if err == nil { // a node becomes ready by the answer, so that must not come from a deposed leader
		err = s.Host.ReadBarrier(ctx, req.ID)
	}
	if err != nil {
		return nil, err
	}
	// In this order, a job that ends meanwhile is seen in one or the other.
	l := s.currentLayout()
	holders := &repair.Holders{Applied: r.state.Stats().Applied, Version: l.Version}
	if jobs := r.trustingJobs(); len(jobs) > 0 {
		holders.Working, holders.OldestJob = true, slices.Min(jobs)
	}
	holders.Alone = r.loneJobs.Load() > 0 && l.DurableCopies() > 1
	files := r.state.Files()
	var tight []cluster.NodeID
	for _, disk := range s.Space.Short() {
		tight = append(tight, disk.Node)
	}
	holders.Owed = r.mover.Owed(files, s.Host.Status(req.ID).Voters, tight)
	for _, f := range files {
		if !f.Ref.Offloaded() {
			holders.Nodes = append(holders.Nodes, f.Ref.Holders...)
		}
	}
	slices.Sort(holders.Nodes)
	holders.Nodes = slices.Compact(holders.Nodes)
	return holders, nil
}

func (s *Service) serveRelease(ctx context.Context, req *repair.ReleaseRequest) (*repair.Release, error) {
	r, err := s.leader(req.Group)
	if err == nil { // a deposed leader's manifest may lack files
		err = s.Host.ReadBarrier(ctx, req.Group)
	}
	if err == nil { // no job may go by a topology in which the node is still active
		_, err = s.Control.ReadCut(ctx)
	}
	if err != nil {
		return nil, err
	}
	// In this order, a job that ends meanwhile is seen either open or by its files.
	began := r.state.Stats().Applied
	if r.jobsOn(func(node cluster.NodeID) bool { return node == req.Node }) > 0 {
		return &repair.Release{Obstacle: repair.Working(req.Group)}, nil
	}
	release := r.mover.Release(ctx, req)
	release.Jobless = true
	return release, r.makeFinal(ctx, began)
}
