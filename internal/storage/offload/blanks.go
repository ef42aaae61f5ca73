package offload

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// A full store takes only blank entries, which renew no token. So they do not disown a copy of the cluster that has the same
// token and addresses. Instead each cluster answers a blank entry that it has not added with an entry of its own, and
// deletes nothing for the delay after that. Two such clusters thus keep each other from deleting.

// mostBlanks bounds those in a row, since every read of the ledger passes through them.
const mostBlanks = 128

// blanks is what this node knows of the blank entries in each store.
type blanks struct {
	mu        locks.Mutex[blanks]
	own       map[uint64]uint64        // the number of its last
	foreignAt map[uint64]time.Duration // when it last saw another's
}

func newBlanks() *blanks {
	return &blanks{own: map[uint64]uint64{}, foreignAt: map[uint64]time.Duration{}}
}

func (b *blanks) setOwn(store, number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own[store] = number
}

// noteForeign reports whether a ledger ends in a blank entry that this node has neither added nor answered with one.
func (b *blanks) noteForeign(head *ledger.Head, now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	foreign := head.Blank == head.Number && head.Number > b.own[head.ID]
	if foreign {
		b.foreignAt[head.ID] = now
	}
	return foreign
}

func (b *blanks) lastForeign(store uint64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.foreignAt[store]
}

func (s *Service) appendBlank(ctx context.Context, tt *title) error {
	s.blanks.setOwn(tt.head.ID, tt.head.Number+1) // first, as Watch may see it before the store answers
	_, err := s.ownerOf(tt, ownerName, false).AppendBlank(ctx, tt.head)
	if errors.Is(err, ledger.ErrOvertaken) {
		s.blanks.setOwn(tt.head.ID, 0)
	}
	return err
}
