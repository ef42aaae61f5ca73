package write

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/format/batch"
)

// Most senders that leave after a wait have given up, and send the same again. To store the first copy answers nobody, and
// while the repeat waits behind it, that is given up too. So such a post is kept aside: it gives way to those whose senders
// wait, and equal ones are kept once. That has memory of its own, and without any a post goes as if its sender had stayed.
const (
	// asideAfter is the age from which a post whose sender has left gives way, and asideUntil that at which it no longer does.
	asideAfter, asideUntil = lateVerdict, time.Minute
)

func (k *keeper) hasRoomAside(bytes int64) bool { return k.asideBytes+k.stepping+bytes <= k.most/2 }

// stepAside fails the post whose turn has come, if nobody waits for its answer and others wait behind it. It needs l.mu.
func (l *Line) stepAside(at *lane, now time.Duration) bool {
	if len(at.waiting) < 2 {
		return false
	}
	p, k := at.waiting[0], &l.keeper
	size := p.Bytes + postBytes + batch.BytesPerPoint*int64(p.Points)
	if now-p.Arrived < asideAfter || p.kept || p.Patient || p.slow || k.stopping || !k.hasRoomAside(size) || !at.hasRoom(p, now) || !p.Departed() {
		return false
	}
	at.unlist(takeFirst(&at.waiting), false)
	p.steppingBytes, k.stepping = size, k.stepping+size
	l.fail(p, errStalled)
	return true
}

// sendersWait reports whether any lane is short of room. It needs l.mu.
func (l *Line) sendersWait(now time.Duration) bool {
	for i := range l.lanes[:sizes] {
		if len(l.lanes[i].waiting) > 0 || l.lanes[i].stands(now) {
			return true
		}
	}
	return false
}

func (parts Parts) sum() (sum uint64) {
	for _, part := range parts {
		sum += xxhash.Sum64(part.Data)
	}
	return sum
}

// absorb reports whether a resting post has the same points, and now stands for this one too. It takes the later arrival,
// as no delete before that may keep the points out.
func (k *keeper) absorb(p *Post) bool {
	twin := k.bySum[p.sum]
	if twin == nil || p.Unchecked != nil ||
		!slices.EqualFunc(twin.Source.(Parts), p.Source.(Parts), func(a, b batch.Part) bool { return bytes.Equal(a.Data, b.Data) }) {
		return false
	}
	twin.Arrived, twin.repeats = max(twin.Arrived, p.Arrived), twin.repeats+1
	k.stats.Kept++
	return true
}
