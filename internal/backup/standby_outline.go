package backup

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// earliest returns the time from which a series counts for a share, in all of some editions.
func (sh share) earliest(editions ...cluster.Edition) func(series.Series) int64 {
	var policies []retention.Policy
	for _, e := range editions {
		policies = append(policies, retention.NewPolicy(retention.Cutoffs(retention.Spell(&cluster.Topology{Retention: e.Retention}), e.Clock, nil), nil))
	}
	return func(name series.Series) int64 {
		if !sh.has(name) {
			return math.MaxInt64
		}
		from := int64(math.MinInt64)
		for _, p := range policies {
			from = max(from, p.KeepFrom(p.Place(name, 0)))
		}
		return from
	}
}

func (sh share) has(name series.Series) bool { return sh.Homes.Of(name.Device) == sh.Group }

// outline leaves out what has expired on that side, and what the groups have expired for the wanted one.
// It also returns the ID of the cluster that made the side's backup.
func (m *matcher) outline(ctx context.Context, of side) (_ differ.Outline, clusterID uint64, _ error) {
	o, earliest := differ.Outline{}, m.req.Share.earliest(of.Edition, m.req.Want.Edition)
	if of.Edition.Backup == "" {
		return o, 0, m.eachOwnImage(ctx, of, func(image *archive.Image) { o.Add(image, earliest) })
	}
	from, err := m.storeOf(ctx, &m.req.Ticket)
	if err != nil {
		return nil, 0, err
	}
	limited, cancel := m.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	b, err := archive.ReadBackup(limited, from, of.Edition.Backup)
	if err != nil {
		return nil, 0, err
	}
	sameHomes := reflect.DeepEqual(b.Homes(), m.req.Share.Homes)
	for g := range cluster.GroupID(len(b.Groups)) {
		if g != m.req.Share.Group && (sameHomes || b.ID == m.req.Want.Edition.Backup) {
			continue
		}
		limited, cancel := m.Runtime.WithTimeout(ctx, transferLimit(b.Image(g).Size))
		image, err := archive.ReadImage(limited, from, b.Image(g), b.Shape(g))
		if cancel(); err != nil {
			return nil, 0, err
		}
		o.Add(image, earliest)
	}
	return o, b.ClusterID, nil
}

func (m *matcher) eachOwnImage(ctx context.Context, of side, use func(*archive.Image)) error {
	for g, index := range of.Cut {
		req := outlineRequest{Group: cluster.GroupID(g), Index: index, Generation: of.Generation, Share: m.req.Share}
		for more := true; more; {
			reply, err := callLeader(ctx, m.Service, req.Group, outlineMethod, &req)
			if err != nil {
				return err
			}
			use(&reply.Image)
			req.From, more = reply.Next, reply.Next != 0
		}
	}
	return nil
}

// serveOutline lists unsealed points as runs of files that are like no other.
func (s *Service) serveOutline(ctx context.Context, req *outlineRequest) (*outlineReply, error) {
	if err := s.Home.Leads(req.Group); err != nil {
		return nil, err
	}
	all, err := s.readNames(ctx, req.Group, req.Index, req.Generation)
	if err != nil {
		return nil, err
	}
	reply, sel := new(outlineReply), home.Selection{First: math.MinInt64, Last: math.MaxInt64, Layout: all.Layout}
	for i := range all.Views {
		if view := &all.Views[i]; view.ID >= req.From && req.Share.has(view.Series) {
			if len(sel.IDs) == seriesPerRead {
				reply.Next = view.ID
				break
			}
			sel.IDs = append(sel.IDs, view.ID)
		}
	}
	reading, err := s.Home.Read(ctx, req.Group, req.Index, &sel)
	if err != nil {
		return nil, err
	}
	d := describer{files: map[cluster.FileID]*archive.File{}}
	for _, view := range reading.Views {
		var seq uint32
		for i, j := range byWindow(view.T, s.Control.Topology().SliceNanos) {
			unsealed := &cluster.FileRef{ID: cluster.FileID{Seq: seq}, Checksum: s.Runtime.Rand()}
			view.Runs, seq = append(view.Runs, home.Run{File: unsealed, First: view.T[i], Last: view.T[j-1], Count: int64(j - i)}), seq+1
		}
		d.add(&view)
	}
	reply.Image = d.image
	for _, id := range slices.SortedFunc(maps.Keys(d.files), cluster.CompareFileIDs) {
		reply.Image.Files = append(reply.Image.Files, *d.files[id])
	}
	return reply, nil
}
