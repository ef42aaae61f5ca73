package offload

import (
	"cmp"
	"encoding/base64"
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// ParseMark reads what String has written. The empty text is the mark of a wait that has just begun.
func ParseMark(text string) (*Mark, error) {
	m := new(Mark)
	b, err := base64.RawURLEncoding.DecodeString(text)
	for err == nil && len(b) > 0 {
		if m.Version == 0 {
			m.Version, b, err = msgp.ReadUint64Bytes(b)
			continue
		}
		var g groupMark
		b, err = g.UnmarshalMsg(b)
		m.Groups = append(m.Groups, g)
	}
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "since must be the mark of an earlier answer")
	}
	return m, nil
}

func (m *Mark) String() string {
	b := msgp.AppendUint64(nil, m.Version)
	for _, g := range m.Groups {
		b, _ = g.MarshalMsg(b)
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// Advance adds the groups that have nothing to move by a Progress, which was asked for under t. It reports whether all have
// been seen so, and still need no other store. Any change of the topology begins the wait anew, since slices may then
// belong elsewhere, or to other groups.
func (m *Mark) Advance(t *cluster.Topology, p *Progress) (moved bool) {
	if m.Version != t.Version {
		*m = Mark{Version: t.Version}
	}
	m.Groups = append(m.Groups, p.Moved...)
	slices.SortStableFunc(m.Groups, func(a, b groupMark) int { return cmp.Compare(a.Group, b.Group) })
	m.Groups = slices.CompactFunc(m.Groups, func(a, b groupMark) bool { return a.Group == b.Group })
	for group := range t.Homes().Count {
		if m.of(cluster.GroupID(group)) == nil {
			return false
		}
	}
	to := t.Offload.Without(0).To
	return p.RecalledFiles == 0 && !slices.ContainsFunc(p.Stores, func(id uint64) bool { return id != to })
}

// of returns nil if the mark lacks the group.
func (m *Mark) of(group cluster.GroupID) *groupMark {
	i, found := slices.BinarySearchFunc(m.Groups, group, func(g groupMark, id cluster.GroupID) int { return cmp.Compare(g.Group, id) })
	if !found {
		return nil
	}
	return &m.Groups[i]
}

// markOf bounds the slices of a group's offloaded windows.
func markOf(t *cluster.Topology, group cluster.GroupID, files []state.FileInfo, now int64) groupMark {
	g := groupMark{Group: group, Window: math.MinInt64}
	for _, f := range files {
		if last := f.Span().Last(); f.Ref.Offloaded() || t.Offloads(last, now) {
			g.Job, g.Window = max(g.Job, f.Ref.ID.Job), max(g.Window, last)
		}
	}
	return g
}

// leftovers counts those of a node's files that are copies of offloaded windows, and within the mark, if there is one.
func leftovers(t *cluster.Topology, files []state.FileInfo, has []cluster.FileID, within *groupMark, now int64) (count int64) {
	var lastUpload uint64
	for _, f := range files {
		if f.Ref.Offloaded() {
			lastUpload = max(lastUpload, f.Ref.ID.Job)
		}
	}
	within = cmp.Or(within, &groupMark{Job: math.MaxUint64, Window: math.MaxInt64})
	for _, id := range has {
		// The window of a slice that the group has forgotten is unknown, but an offloaded one can have replaced only an earlier one.
		left := id.Kind() == cluster.SliceFile && id.Job < lastUpload
		if i, listed := slices.BinarySearchFunc(files, id, func(f state.FileInfo, id cluster.FileID) int { return cluster.CompareFileIDs(f.Ref.ID, id) }); listed {
			last := files[i].Span().Last()
			left = t.Offloads(last, now) && last <= within.Window
		}
		if left && id.Job <= within.Job {
			count++
		}
	}
	return count
}
