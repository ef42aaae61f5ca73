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
		policies = append(policies, retention.NewPolicy(retention.Cutoffs(retention.SpellList(e.Retention), e.Clock, nil), nil))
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

// images returns those of a side that have the share's devices, and the ID of the cluster that made its backup.
func (m *matcher) images(ctx context.Context, of side) (images []*archive.Image, clusterID uint64, err error) {
	if of.Edition.Backup == "" {
		images, err = m.ownImages(ctx, of)
		return images, 0, err
	}
	from, err := m.storeOf(ctx, &m.req.Ticket)
	if err != nil {
		return nil, 0, err
	}
	b, err := archive.ReadBackup(ctx, from, of.Edition.Backup)
	if err != nil {
		return nil, 0, err
	}
	sameHomes := reflect.DeepEqual(b.Homes(), m.req.Share.Homes)
	for g := range cluster.GroupID(len(b.Groups)) {
		if g != m.req.Share.Group && (sameHomes || b.ID == m.req.Want.Edition.Backup) {
			continue
		}
		image, err := archive.ReadImage(ctx, from, b.Image(g), b.Shape(g))
		if err != nil {
			return nil, 0, err
		}
		if image.Lost = b.LostIn(g, image); len(image.Lost) > 0 ||
			slices.ContainsFunc(image.Series, func(s archive.Series) bool { return m.req.Share.has(s.Name) }) ||
			slices.ContainsFunc(image.Spared, func(s retention.Spared) bool { return m.req.Share.has(s.Series) }) {
			images = append(images, image)
		}
	}
	return images, b.ClusterID, nil
}

// findSpans goes by the cluster's own files if the store no longer has the backup that it shows.
func (m *matcher) findSpans(ctx context.Context) ([]differ.Span, error) {
	wanted, clusterID, err := m.images(ctx, m.req.Want)
	if err != nil {
		return nil, err
	}
	base, goal, sliceNanos := m.req.Have, m.req.Want.Edition, m.Control.Topology().SliceNanos
	had, _, err := m.images(ctx, base)
	if archive.IsDamage(err) {
		base.Edition = cluster.Edition{}
		had, _, err = m.images(ctx, base)
	}
	if err != nil {
		return nil, err
	}
	have, want := differ.Outline{}, differ.Outline{}
	if len(had) == 1 && len(wanted) == 1 && slices.Equal(base.Edition.Retention, goal.Retention) && base.Edition.Backup != "" && base.Edition.Clock <= goal.Clock {
		have, want = differ.Pair(had[0], wanted[0], sliceNanos, m.req.Share.earliest(goal))
	} else {
		hadFrom, wantedFrom := m.req.Share.earliest(base.Edition, goal), m.req.Share.earliest(goal) // the groups have expired points for both
		for _, image := range had {
			have.Add(image, hadFrom)
		}
		for _, image := range wanted {
			want.Add(image, wantedFrom)
		}
	}
	m.want, m.spared, m.clusterID = want, m.sparedToMirror(had, wanted), clusterID
	m.lost, m.unnamed = m.lostToMirror(had, wanted)
	return differ.Spans(have, want, sliceNanos), nil
}

func (m *matcher) ownImages(ctx context.Context, of side) (images []*archive.Image, _ error) {
	for g, index := range of.Cut {
		req := outlineRequest{Group: cluster.GroupID(g), Index: index, Generation: of.Generation, Share: m.req.Share}
		for more := true; more; {
			reply, err := callLeader(ctx, m.Service, req.Group, outlineMethod, &req)
			if err != nil {
				return nil, err
			}
			images = append(images, &reply.Image)
			req.From, more = reply.Next, reply.Next != 0
		}
	}
	return images, nil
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
	readSpared := func(sel home.Selection) ([]retention.Spared, error) {
		return s.Home.Spared(ctx, req.Group, req.Index, sel)
	}
	if err := addSpared(&d.image, sel.IDs, 0, readSpared); err != nil {
		return nil, err
	}
	if req.From == 0 && s.Control.Topology().Has(cluster.Version8) {
		if d.image.Lost, err = s.Home.Lost(ctx, req.Group, req.Index, allLost(req.Generation)); err != nil {
			return nil, err
		}
		d.image.Lost = slices.DeleteFunc(d.image.Lost, func(l retention.Lost) bool { return l.Unnamed() || !req.Share.has(l.Series) })
	}
	reply.Image = d.image
	for _, id := range slices.SortedFunc(maps.Keys(d.files), cluster.CompareFileIDs) {
		reply.Image.Files = append(reply.Image.Files, *d.files[id])
	}
	return reply, nil
}
