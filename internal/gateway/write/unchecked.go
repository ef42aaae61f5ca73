package write

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

var errOutOfScope = errors.New("its token may not write all of its points")

// Unchecked is a token that could not be checked. Its write fails. If its sender has left, it is kept like any other, but
// goes nowhere until the token has passed.
type Unchecked struct {
	Err error // why not
	// Familiar says that it was valid when the node last knew. Anyone can send any other, so those make way for all else.
	Familiar bool
	// AllOrNone says that one point outside its scope keeps the others out too.
	AllOrNone bool
	// Check waits for what it may write now. The error is a passing one while that is still unknown.
	Check func() (series.Scope, error)
	Bytes int64 // that Check holds
}

// tokenQueue is kept posts that wait for their tokens.
type tokenQueue struct {
	posts  []*Post
	tended bool
}

// detain needs l.mu.
func (l *Line) detain(p *Post) {
	at := &l.keeper.unfamiliar // their checks need more of the cluster, and must not hold up the others
	if p.Unchecked.Familiar {
		at = &l.keeper.familiar
	}
	if at.posts = append(at.posts, p); !at.tended {
		at.tended = true
		l.rt.Go(func() {
			for l.checkFirst(at) {
			}
		})
	}
}

// checkFirst reports whether there was a post to check.
func (l *Line) checkFirst(at *tokenQueue) bool {
	l.mu.Lock()
	if at.tended = len(at.posts) > 0; !at.tended {
		l.mu.Unlock()
		return false
	}
	p := at.posts[0]
	l.mu.Unlock()

	parts := p.Source.(Parts)
	scope, err := p.Unchecked.Check()
	if isPassing(err) {
		_ = sched.Sleep(context.Background(), l.rt, keptPause)
	} else if err == nil && scope != nil {
		err = l.way.Load().safely(func() { parts = parts.within(scope) })
	}
	allowed := parts.Post(Sender{}).Points

	l.mu.Lock()
	defer l.mu.Unlock()
	if len(at.posts) == 0 || at.posts[0] != p { // it has been dropped
		return true
	}
	k, now := &l.keeper, l.rt.Now()
	l.keepSweeping()
	switch takeFirst(&at.posts); {
	case isPassing(err):
		at.posts = append(at.posts, p)
	case err != nil:
		l.discard(p, err, now)
	case allowed == 0 || allowed < p.Points && p.Unchecked.AllOrNone:
		l.discard(p, errOutOfScope, now)
	default:
		p.Source, p.Points, p.Unchecked = parts, allowed, nil
		k.rest(p, now)
	}
	return true
}

// within returns the points that a scope allows.
func (parts Parts) within(scope series.Scope) Parts {
	var b batch.Builder
	var names series.Names
	parts.fill(&b, func(r *batch.Reader) bool {
		if r.NewDevice {
			names = scope(r.Device)
		}
		return names.Allows([]byte(series.Field(string(r.Name))))
	})
	return b.Split(1)
}
