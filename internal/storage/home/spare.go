package home

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// seriesPerSpare keeps an entry small, though each series may bring 4 KiB of text.
const seriesPerSpare = 1024

// sparer logs the last expired points, after which their slices can go. It also finds the dead among the devices in doubt.
type sparer struct {
	chore
	seen    [3]uint64 // changesToSpare at the last pass
	forever []string  // the fields that held so then
	judged  uint64    // the index at which the devices were last looked at
	dead    atomic.Pointer[deadDevices]
	// The last state.Retain has kept the values of dead devices, so they must be found again once one takes them.
	overruled, again atomic.Bool
	roomless         atomic.Int64 // the series whose text found no room in the last pass
}

// deadDevices wait for the next state.Retain.
type deadDevices struct {
	keys    []series.Device
	checked uint64
}

func changesToSpare(c state.Counters) [3]uint64 {
	return [3]uint64{c.LastExpiry, c.LastSeal, c.LastErasure}
}

func (r *replica) heldForever() []string {
	return r.svc.Control.Topology().Metadata.FieldsHeldForever()
}

func (r *replica) spareDue() bool {
	s, stats := &r.sparer, r.state.Stats()
	return stats.SparesSince != 0 && s.dead.Load() == nil && (changesToSpare(stats) != s.seen || s.again.Load() || !slices.Equal(s.forever, r.heldForever()))
}

func (r *replica) spare(ctx context.Context) error {
	s, seen, forever := &r.sparer, changesToSpare(r.state.Stats()), r.heldForever()
	if s.again.Swap(false) || !slices.Equal(forever, s.forever) {
		s.judged, s.seen = 0, [3]uint64{}
	}
	ids, err := r.state.Unspared()
	if err == nil {
		pass := &sparePass{wanted: isWorthPurging, awaitsFloor: true}
		err = cmp.Or(r.logSpared(ctx, ids, pass), r.findDead(ctx))
		s.roomless.Store(pass.roomless)
	}
	if err == nil {
		s.seen, s.forever = seen, forever
	}
	return err
}

func (r *replica) findDead(ctx context.Context) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, 4*stepTimeout)
	defer cancel()
	dead := &deadDevices{checked: r.state.Stats().Applied}
	doubtful, err := r.state.Doubtful(r.sparer.judged)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(doubtful, probesPerCall) {
		found, err := r.svc.haveNumbers(ctx, r.group, dead.checked, state.AnyGeneration, slices.Concat(some...), onCore)
		if err != nil {
			return err
		}
		for _, names := range some {
			if len(names) > 0 && !slices.ContainsFunc(names, func(name series.Series) bool { return found[name] }) {
				dead.keys = append(dead.keys, names[0].Device)
			}
		}
	}
	if r.sparer.judged = dead.checked; len(dead.keys) > 0 {
		r.logLostBy(ctx, dead.keys)
		r.sparer.dead.Store(dead)
	}
	return nil
}

// logLostBy tells which points some dead devices have lost. If that fails, the entry that takes their values goes by the bounds of runs.
func (r *replica) logLostBy(ctx context.Context, devices []series.Device) {
	if !r.keepsLosses() {
		return
	}
	if ids, err := r.state.UnsparedOn(slices.Sorted(slices.Values(devices))); err == nil {
		_ = r.logSpared(ctx, ids, &sparePass{wanted: everyValue})
	}
}

// isWorthPurging reports whether a quarter of the time of one of a series' runs has expired, and is yet to be passed.
// So a series is read a few times for each run, and not at each move of its cut-off.
func isWorthPurging(expired *View, last int64) bool {
	return slices.ContainsFunc(expired.Runs, func(run Run) bool {
		return run.Last <= last || uint64(last-max(expired.First, run.First)) >= uint64(run.Last-run.First)/4
	})
}

func everyValue(*View, int64) bool { return true }

// sparePass is one call of logSpared.
type sparePass struct {
	wanted      narrower
	awaitsFloor bool  // it keeps to textRoom.passing, as a later pass will do the rest
	roomless    int64 // the series that it has left for lack of textRoom.lasting
}

// note takes a verdict of a textRoom.
func (p *sparePass) note(fits, isFull bool) bool {
	if isFull {
		p.roomless++
	}
	return fits
}

var errSpareOvertaken = cluster.Errorf(cluster.Overloaded, "some expired points changed while the last of them were being read")

// logSpared goes on past the series whose slices cannot be read, so that the others' can go.
func (r *replica) logSpared(ctx context.Context, ids []uint32, pass *sparePass) (failure error) {
	for some := range slices.Chunk(ids, seriesPerSpare) {
		if _, err := r.svc.leader(r.group); err != nil {
			return err
		}
		failure = cmp.Or(failure, r.logSomeSpared(ctx, some, pass))
	}
	return failure
}

func (r *replica) logSomeSpared(ctx context.Context, ids []uint32, pass *sparePass) error {
	entry := &state.Spare{Checked: r.state.Stats().Applied}
	sel := &Selection{IDs: ids, First: math.MinInt64, Last: math.MaxInt64, NamesOnly: true, Spared: true}
	reading, _, err := r.state.Read(entry.Checked, sel)
	if err != nil {
		return err
	}
	room := r.textRoom()
	if !pass.awaitsFloor {
		room.passing = math.MaxInt64
	}
	views := slices.DeleteFunc(reading.Views, func(v View) bool {
		return !isUnread(v) || !pass.note(room.isWorthReading(v.Series.Name, v.Expired.Values.TextBytes()))
	})
	cutoffs, logged := make([]int64, len(views)), make([]int64, len(views))
	for i := range views {
		cutoffs[i], logged[i] = views[i].Expired.Last+1, views[i].Expired.Values.TextBytes()
	}
	limited, cancel := r.svc.Runtime.WithTimeout(ctx, 4*stepTimeout)
	defer cancel()
	unread := r.svc.findSpared(limited, r.group, entry.Checked, views, pass.wanted)
	for i, v := range views {
		if !isUnread(v) && pass.note(room.take(logged[i], v.Expired.Values.TextBytes())) {
			entry.Found = append(entry.Found, state.Found{Series: v.ID, Before: cutoffs[i], Value: v.Expired.ToLog()})
		}
	}
	if len(entry.Found) == 0 {
		return unread
	}
	if err := r.addSpans(limited, entry); err != nil {
		return err
	}
	_, result, err := r.propose(ctx, entry, nil)
	if err == nil && result.Stale {
		err = errSpareOvertaken
	}
	return cmp.Or(unread, err)
}

// serveBestow returns once a cut covers the entry.
func (s *Service) serveBestow(ctx context.Context, req *leaders.BestowRequest) (*rpc.Empty, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	entry, began := req.Entry, r.state.Stats().Applied
	var spans []state.Replaced
	for _, v := range entry.Values {
		spans = append(spans, state.Replaced{Series: v.Series, First: math.MinInt64, Last: math.MaxInt64})
	}
	for _, lost := range entry.Lost {
		if !lost.Sound() {
			return nil, cluster.Errorf(cluster.BadRequest, "the lost spans of %.300v are not in order", lost.Series)
		}
		if !lost.Unnamed() {
			spans = append(spans, state.Replaced{Series: lost.Series})
		}
	}
	if entry.Checked = began; len(spans) == 0 {
		return &rpc.Empty{}, r.bestowFinally(ctx, &entry, began)
	}
	header := &WriteHeader{Group: req.Group, By: entry.By, Modulus: req.Modulus, Generation: req.Generation}
	if entry.Checked, err = r.checkHome(ctx, header, partOfDevices(spans)); err != nil {
		return nil, err
	}
	if entry.Mirror && entry.By == (state.Writer{}) {
		entry.Recorded = r.recordExpired(ctx, spans[:len(entry.Values)], entry.Clock)
	}
	return &rpc.Empty{}, r.bestowFinally(ctx, &entry, began)
}

func (r *replica) bestowFinally(ctx context.Context, entry *state.Bestow, began uint64) error {
	if err := r.bestow(ctx, entry); err != nil {
		return err
	}
	return r.makeFinal(ctx, began)
}

// bestow logs the part of an entry that changes anything. The values come first, as a lost point that has left none ends others.
func (r *replica) bestow(ctx context.Context, entry *state.Bestow) error {
	if len(entry.Values)+len(entry.Lost) == 0 {
		return nil
	}
	if err := r.keepLosses(ctx); err != nil {
		return err
	}
	part := *entry
	part.Lost = nil
	for part.Values = range retention.ChunkSpared(r.state.Unbestowed(entry), seriesPerSpare) {
		if err := r.checkRoomToBestow(part.Values); err != nil {
			return err
		}
		if err := r.logBestow(ctx, &part); err != nil {
			return err
		}
	}
	part.Values = nil
	for part.Lost = range slices.Chunk(r.state.UnbestowedLosses(entry), seriesPerSpare) {
		if err := r.logBestow(ctx, &part); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) logBestow(ctx context.Context, entry *state.Bestow) error {
	_, result, err := r.propose(ctx, entry, nil)
	if err == nil && result.Stale {
		return cmp.Or[error](r.checkFence(entry.By), cluster.Errorf(cluster.Overloaded, "group %d changed while spared values were being stored", r.group))
	}
	return err
}
