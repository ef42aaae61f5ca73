package write

import (
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A node that does not know its cluster yet parses stale markers as if they could be stored. The cluster may then prove to be
// in an upgrade from a release without them. A sender that waits tries again, and has its markers skipped.
var errNoMarkers = cluster.Errorf(cluster.Unavailable, "the cluster stores stale markers only once its upgrade is complete")

// checkMarkers is for a post that has just been added to b.
func (w *Way) checkMarkers(b *batch.Builder) error {
	if w.LacksMarkers != nil && w.LacksMarkers() && b.HasMarkers() {
		return errNoMarkers
	}
	return nil
}

// keepPoints counts a kept post as dropped, and keeps what it has beside stale markers.
func (l *Line) keepPoints(p *Post) {
	var b batch.Builder
	p.Source.(Parts).fill(&b, func(r *batch.Reader) bool { return !series.IsStale(r.Name) })
	l.mu.Lock()
	l.posts, l.bytes = l.posts-1, l.bytes-p.Bytes
	l.keeper.end(p, errNoMarkers, l.rt.Now())
	l.keepSweeping()
	l.mu.Unlock()
	l.Keep(Sender{Client: senderOfKept(p), Arrived: p.Arrived}, b.Split(1))
}
