package plan

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Prepare runs a step that comes before any question to the store, and takes about so much memory until release. It fails if the node is overloaded.
type Prepare func(ctx context.Context, bytes int64, step func()) (release func(), err error)

// Session runs the statements of one request, all at one snapshot and one value of now. It bounds what they hold together.
type Session struct {
	Now     time.Time
	store   reader
	client  string
	prepare Prepare
	cells   int           // in its tables
	picks   int           // of its samples
	tags    int           // of their groups
	work    time.Duration // of its formulas and stages
}

// NewSession returns one for a client, by its name for fair queueing.
func NewSession(store Store, client string, prepare Prepare, now time.Time) *Session {
	return &Session{Now: now, store: reader{store: store}, client: client, prepare: prepare}
}

// Release gives back the memory that stands for the results so far. It may be called again.
func (s *Session) Release() { s.store.giveBack() }

// Unreached returns what the store could not reach, or nil. If there is any, all results must be thrown away.
func (s *Session) Unreached() *cluster.Error { return s.store.outage.err }

func refuse(format string, args ...any) error {
	return cluster.Errorf(cluster.BadRequest, format, args...)
}
