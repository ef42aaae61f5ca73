package write

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
)

// timeout is just below Telegraf's, so that it hears the 503. Large writes get longer.
const timeout, timeoutPerPoint = 4 * time.Second, 20 * time.Microsecond

func timeFor(points int) time.Duration { return timeout + time.Duration(points)*timeoutPerPoint }

var (
	// ErrOverloaded refuses a write of which nothing is stored.
	ErrOverloaded = cluster.Errorf(cluster.Overloaded, "points are coming faster than the cluster can store them: try again")

	errStalled   = cluster.Errorf(cluster.Unavailable, "the writes before this one are held up, and have left no time for it")
	errWithdrawn = cluster.Errorf(cluster.Overloaded, "the sender has withdrawn this write")
	errUntraced  = cluster.Errorf(cluster.Unavailable, "a leader no longer knows which of the points were replays")
)

// Sender is who asks for a write.
type Sender struct {
	Client string
	// Arrived is when its request reached this machine, or a little before.
	Arrived time.Duration
	// Left, if set, reports that it has closed its connection. Its write must then undo no delete that began after Arrived.
	Left func() bool
	// Held, if set, returns how long this machine has had the request without reading it, or has had all of it.
	Held func() time.Duration
	// Rested says that it had been silent for a while, so it does not send as fast as it is answered.
	Rested bool
	// Patient is for the parts of a stream, which wait for their turns for as long as their sender stays.
	Patient bool
	// Withdraws says that it leaves once it has had its answer from another node. Its write must then not be stored here.
	Withdraws bool
	// Unchecked is set if nobody knows yet what it may write.
	Unchecked *Unchecked
	// Since, if set, has a group refuse the write if any delete has begun there after this cut. Its Post needs a Builder.
	// Only the copies of a rename have it.
	Since cluster.Cut
}

func (s *Sender) hasLeft() bool { return s.Left != nil && s.Left() }

// Departed reports whether nobody will hear the answer to a write that is meant to be stored.
func (s *Sender) Departed() bool { return !s.Withdraws && s.hasLeft() }

func (s *Sender) withdrawn() bool { return s.Withdraws && s.hasLeft() }

// Source is the points of a request that has not been parsed.
type Source interface {
	// Fill adds them, the same at each call. After an error, nothing in the Builder may be stored.
	Fill(b *batch.Builder, report *batch.Report) error
}

// Parts is a Source of points that have been parsed before.
type Parts []batch.Part

// Fill implements Source.
func (parts Parts) Fill(b *batch.Builder, _ *batch.Report) error {
	parts.fill(b, func(*batch.Reader) bool { return true })
	return nil
}

// Post returns one of these parts.
func (parts Parts) Post(from Sender) *Post {
	p := &Post{Sender: from, Source: parts, First: math.MaxInt64, Last: math.MinInt64}
	for _, part := range parts {
		p.Points, p.Bytes = p.Points+part.Points, p.Bytes+int64(len(part.Data))
		p.First, p.Last = min(p.First, part.First), max(p.Last, part.Last)
	}
	return p
}

func (parts Parts) fill(b *batch.Builder, wanted func(*batch.Reader) bool) {
	for _, part := range parts {
		b.AddPart(part, wanted)
	}
}

// Post is a write on its way through a Line, which uses its Source or Builder until it answers.
type Post struct {
	Sender

	Source Source
	// Builder is set in place of Source for a request that was parsed as it came. It is joined with no other.
	Builder *batch.Builder

	Points      int    // about
	First, Last int64  // their earliest and latest times, at a glance
	Device      uint64 // a hash of the first, or zero
	Bytes       int64  // that the Source holds, unless the caller accounts for those

	// Answer is called once, on any goroutine, and must not wait. Report is then complete if err is nil. After any error but
	// ErrOverloaded and those of the Source, some of the points may be stored.
	Answer func(err error)
	Report batch.Report
	Stored int // points, replays included
	// Unhurried says that it has waited for a tick.
	Unhurried bool

	place
	alone bool // it must share no part and no call
	slow  bool // its check may need an object store
	live  bool // see pacer
	kept  bool // see keeper
	// keptSlow is slow as it was when the post last rested.
	keptSlow bool
	answerAt time.Duration // once it has failed

	// See stepAside and absorb.
	aside         bool
	steppingBytes int64
	sum           uint64
	repeats       int64
}

// endsBefore reports whether all its points seem earlier than a time.
func (p *Post) endsBefore(t int64) bool {
	if p.Builder != nil {
		return p.Builder.Points() > 0 && p.Builder.Latest(0) < t
	}
	return p.Last < t
}

// memory is what the post holds until it is answered, also once it has been parsed.
func (p *Post) memory() int64 {
	if p.Builder != nil || p.kept {
		return p.Bytes
	}
	return p.Bytes + postBytes + batch.BytesPerPoint*int64(p.Points)
}

// postBytes is what a post takes beyond its points.
const postBytes = 512

// mayHaveGivenUp is true of a sender that has left, or whose answer is overdue: a proxy may keep its connection open.
func (p *Post) mayHaveGivenUp(now time.Duration) bool {
	due := timeFor(p.Points)
	return p.hasLeft() || p.Held != nil && !p.Patient && now-p.Arrived > due && p.Held() > due
}
