package write

import (
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A node that does not know its cluster yet parses text as it does numbers. The cluster may then prove to be in an upgrade
// from a release without text. A sender that waits tries again, and has its strings refused.
var errNoText = cluster.Errorf(cluster.Unavailable, "the cluster stores text only once its upgrade is complete")

// checkText is for a post that has just been added to b.
func (w *Way) checkText(b *batch.Builder) error {
	if w.LacksText != nil && w.LacksText() && b.HasText() {
		return errNoText
	}
	return nil
}

// keepNumbers counts a kept post as dropped, and keeps what it has beside text.
func (l *Line) keepNumbers(p *Post) {
	var b batch.Builder
	p.Source.(Parts).fill(&b, func(r *batch.Reader) bool { return !series.IsText(r.Name) })
	l.mu.Lock()
	l.posts, l.bytes = l.posts-1, l.bytes-p.Bytes
	l.keeper.end(p, errNoText, l.rt.Now())
	l.keepSweeping()
	l.mu.Unlock()
	l.Keep(Sender{Client: senderOfKept(p), Arrived: p.Arrived}, b.Split(1))
}
