package home

import (
	"cmp"
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// runPoints is the mean run length that a seal waits for, if memory allows.
	runPoints = 256
	// A burst of writes is sealed soon after it ends, as files are cheaper to chart than the head.
	burstPoints = 16 << 10
	burstQuiet  = 2 * time.Second
	// Late points travel with each query that needs them, so they may not pile up. A seal costs each of
	// its series a run, so one of only the late devices is preferred, and a large group bears more of them.
	latePoints     = 96 << 10
	lateAgedPoints = 4 << 10
	lateAge        = 5 * time.Second
	// longestHead is the points of one series from which a part waits for a seal, if its mean column is a longColumn.
	// A read takes up to 40 bytes for each.
	longestHead, longColumn = 1 << 20, 8
	// latestSealPercent is how full a head may get while its seal is put off.
	latestSealPercent = 85
)

// sealer decides when the head goes into files.
type sealer struct {
	chore
	turn      sched.Slots // held for a whole seal, also by one that a client asked for
	seen      state.Counters
	changedAt time.Duration
	headSince time.Duration
	lateSince time.Duration         // the same, but any seal begins it anew
	only      func() []string       // if not nil, the seal that is due need take only those devices
	dueSince  time.Duration         // of a seal that queries put off, or zero
	failure   atomic.Pointer[error] // of the last seal
}

// sooner takes up to a quarter off a size or a time, by a measure of the group's own. All groups fill at one rate, and
// would otherwise all seal, and later all compact, in the same few seconds.
func sooner(size int64, group cluster.GroupID) int64 {
	return size - size*int64(bits.Reverse8(uint8(group)))/1024
}

func (r *replica) headIsLarge(stats state.Counters) bool {
	wanted := max(r.svc.Tuning.SealPoints, min(runPoints, r.svc.Tuning.SealPoints>>10)*int64(r.state.SeriesCount()))
	percent, alone := 100*stats.HeadBytes/r.ownHeadLimit(), sooner(usualSealPercent, r.group)
	return stats.HeadPoints >= sooner(wanted, r.group) || percent >= alone && percent >= sealPercent(alone, r.svc.Host.Loan(r.group))
}

// isDense reports whether the long heads alone have enough points for a seal, however many other series there are.
func (r *replica) isDense(stats state.Counters) bool {
	wanted := sooner(r.svc.Tuning.SealPoints, r.group)
	return stats.HeadPoints >= wanted && r.state.Density().Points >= wanted
}

func (r *replica) isTooLong(stats state.Counters) bool {
	return stats.HeadPoints >= longestHead && r.state.Density().Longest >= longestHead
}

// burstEnd is the quiet that ends a burst. A stall of a large cluster stops the writes of all its groups, whose seals
// would prolong it. So they wait longer, and each by a measure of its own.
func (r *replica) burstEnd() time.Duration {
	const perNode = 40 * time.Millisecond
	crowd := int64(max(0, len(r.svc.Control.Topology().Nodes)-cluster.MostSmall))
	return burstQuiet + time.Duration(sooner(crowd*int64(perNode), r.group))
}

func (r *replica) sealDue() bool {
	s, now, stats := &r.sealer, r.svc.Runtime.Now(), r.state.Stats()
	if s.seen.HeadPoints == 0 || stats.SealedThrough != s.seen.SealedThrough {
		s.headSince, s.dueSince = now, 0
	}
	if stats.HeadPoints != s.seen.HeadPoints || r.svc.Host.Woken() { // a pause is not the end of a burst
		s.changedAt = now
	}
	if s.seen.HeadPoints == 0 || stats.LastSeal != s.seen.LastSeal {
		s.lateSince = now
	}
	s.seen, s.only = stats, nil
	age := now - s.headSince
	if stats.HeadPoints > 0 && age >= time.Duration(sooner(int64(r.svc.Tuning.SealAge), r.group)) && !r.putOffSeal(stats) {
		return true
	}
	// The log that holds the head can go once it is sealed.
	if stats.HeadPoints > 0 && age >= burstQuiet && r.checkDisks(space.Full) != nil {
		return true
	}
	if r.isDense(stats) && !r.headIsLarge(stats) || r.isTooLong(stats) { // queries would not gain by a wait
		if r.svc.Control.Topology().Has(cluster.Version7) {
			s.only = r.state.DenseDevices
		}
		return true
	}
	if r.floorBehind() {
		return false
	}
	series := int64(r.state.SeriesCount())
	burstEnded := stats.HeadPoints >= burstPoints && now-s.changedAt >= r.burstEnd() && stats.HeadPoints >= runPoints*series/4
	if r.scatter.wantsSeal() || (r.headIsLarge(stats) || burstEnded) && !r.putOffSeal(stats) {
		return true
	}
	late, age, scattered := stats.LatePoints, now-s.lateSince, r.scatter.isScattered()
	if scattered { // a seal then makes a file in each window, and most queries meet only some of the points
		late, age = late/scatteredWindows, age/scatteredWindows
	}
	if !scattered && r.svc.Control.Topology().Has(cluster.Version7) {
		s.only = r.state.LateDevices
	}
	return late >= max(latePoints, 8*series) || late >= max(lateAgedPoints, series) && age >= lateAge
}

// putOffSeal reports whether a seal that is due should wait for a burst of queries. The head must have room for that.
func (r *replica) putOffSeal(stats state.Counters) bool {
	s, now := &r.sealer, r.svc.Runtime.Now()
	s.dueSince = cmp.Or(s.dueSince, now)
	patience := time.Duration(sooner(int64(gate.MostYield), r.group))
	return now-s.dueSince < patience && r.headHasRoom(stats.HeadBytes*100/latestSealPercent) && r.svc.Turns.QueriesQueue()
}

// sealAsDue follows sealDue.
func (r *replica) sealAsDue(ctx context.Context) error {
	var only []string
	if r.sealer.only != nil {
		only = r.sealer.only()
	}
	if err := r.sealDevices(ctx, r.state.Stats().Applied, only); err != nil {
		return err
	}
	r.svc.wake.Notify() // the head may be full again, and there may be files to compact
	return nil
}

// seal returns once the points written up to an applied index are in files.
func (r *replica) seal(ctx context.Context, index uint64) error {
	return r.sealDevices(ctx, index, nil)
}

// sealDevices is seal for a state.Seal.Only.
func (r *replica) sealDevices(ctx context.Context, index uint64, only []string) error {
	if err := r.sealer.turn.Acquire(ctx, r.svc.Runtime); err != nil {
		return err
	}
	defer r.sealer.turn.Release()
	stats := r.state.Stats()
	if stats.HeadPoints > 0 && stats.SealedThrough >= index {
		return nil
	}
	whole := len(only) == 0 || stats.HeadPoints == 0
	if whole {
		r.scatter.beginSeal(r.state.SeriesCount())
	}
	if stats.HeadPoints == 0 {
		r.scatter.endSeal()
		return nil
	}
	begin := &state.Begin{Seal: true, Only: only}
	result, err := r.runJob(ctx, "seal", begin, func(job uint64, _ []uint32) (state.Entry, error) {
		add, finish := r.newFiles(ctx, job, begin.Present, space.Seal)
		// A node's heads fill together. Sealed together, they would leave no core for the writes.
		if err := r.svc.sealing.Acquire(ctx, r.svc.Runtime); err != nil {
			return nil, err
		}
		err := r.state.EachUnsealed(job, only, add)
		r.svc.sealing.Release()
		if err != nil {
			return nil, err
		}
		files, err := finish()
		if err != nil {
			return nil, err
		}
		return &state.Seal{Job: job, Files: files, Only: only, Tables: r.tabulate(files)}, nil
	})
	if err == nil && result.Stale {
		err = cluster.Errorf(cluster.Unavailable, "group %d changed its leader or its retention during a seal", r.group)
	}
	if err == nil && whole {
		r.scatter.endSeal()
	}
	r.sealer.failure.Store(&err)
	return err
}

func (s *Service) serveSeal(ctx context.Context, req *leaders.Question) (*cluster.Position, error) {
	r, err := s.leaderAt(ctx, req.Group, req.Index)
	if err == nil {
		err = r.seal(ctx, req.Index)
	}
	if err != nil {
		return nil, err
	}
	return new(r.state.Position(r.state.Stats().Applied)), nil
}

// headFull explains a head that has no room.
func (r *replica) headFull() error {
	if failure := r.sealer.failure.Load(); failure != nil && *failure != nil {
		return cluster.Errorf(cluster.Overloaded, "group %d cannot seal its points: %v", r.group, *failure)
	}
	return cluster.Errorf(cluster.Overloaded, "group %d %s", r.group, BehindOnSeals).Because(cluster.BehindOnSeals)
}

// BehindOnSeals ends the refusal of a write that a seal will make room for. Gateways of release 0.6.1 know the refusal by it.
const BehindOnSeals = "is taking points faster than it can seal them"

// planSeal runs on every replica.
func (r *replica) planSeal(ctx context.Context) error {
	for more := true; more && ctx.Err() == nil; {
		r.svc.Turns.Chore(func() { more = r.state.PlanSeal() })
	}
	return nil
}
