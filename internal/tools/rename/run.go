package rename

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// A step is copied and then erased, so its points are under both names for a moment.
	stepPoints, stepSeries = 16 << 20, 200
	// tries bounds the attempts at a step of one series, while points keep coming between its own.
	tries = 8
	// statisticsTime is how long a step waits for rules, which follow any point within a minute.
	statisticsTime, waitingLook = 90 * time.Second, 500 * time.Millisecond
)

// Job carries out a plan.
type Job struct {
	Cluster *client.Client
	Change  *Change // that made the plan
	// Progress, if set, is told how many points have moved.
	Progress func(points int64)
	// StepPoints and Patience let tests take small steps, and wait less for rules.
	StepPoints int64
	Patience   time.Duration

	Moved int64
	// Spared counts the values that have moved although their points had expired.
	Spared int
}

// errOvertaken ends a turn whose copy or erasure was refused, as others no longer wait for it.
var errOvertaken = errors.New("the cluster keeps losing touch with this command")

// waitingError ends a turn that would leave out points whose statistics are not stored. Rules write only between turns.
type waitingError struct{ series string }

func (e waitingError) Error() string {
	return fmt.Sprintf("%s has points that are too old to move, and that wait for their statistics: see `shardline rule list`, or keep them for longer", e.series)
}

// Run uses up the moves. After an error it has lost nothing.
func (j *Job) Run(ctx context.Context, moves []*Move) error {
	for overtaken, waited, ended := 0, time.Duration(0), false; !ended; {
		err := j.Cluster.BetweenDeletes(ctx, func(ctx context.Context) (err error) {
			if len(moves) > 0 {
				moves, err = j.turn(ctx, moves)
				return err
			}
			err = j.moveRest(ctx)
			ended = err == nil
			return err
		})
		_, isWaiting := errors.AsType[waitingError](err)
		switch {
		case err == nil:
			overtaken, waited = 0, 0
		case isWaiting && waited < cmp.Or(j.Patience, statisticsTime) && sched.Sleep(ctx, sched.Real, waitingLook) == nil:
			waited += waitingLook
		case errors.Is(err, errOvertaken) && overtaken+1 < tries:
			overtaken++
		default:
			return err
		}
	}
	return nil
}

// moveRest is for the series that have no points.
func (j *Job) moveRest(ctx context.Context) error {
	kept, err := j.Change.lookUp(ctx, nil)
	if err != nil {
		return err
	}
	expired := j.expiredOf(nil, kept.Reached)
	if err := j.sendLost(ctx, expired); err != nil {
		return err
	}
	return j.moveSpared(ctx, expired)
}

// expiredOf picks what has expired on the devices of some moves, or else on all, or will have by a time.
func (j *Job) expiredOf(step []*Move, dueBy int64) client.SparedMove {
	var devices []map[string]string
	for _, m := range step {
		devices = append(devices, m.From.Labels)
	}
	return j.Change.sparedMove(slices.CompactFunc(devices, maps.Equal), dueBy)
}

// sendLost comes before the copy of a step, so that no rule takes a part of a window for the whole.
func (j *Job) sendLost(ctx context.Context, expired client.SparedMove) error {
	if !j.Change.Losses {
		return nil
	}
	waiting, err := j.Cluster.SendLost(ctx, expired)
	if waiting != "" {
		return waitingError{waiting}
	}
	return err
}

// moveSpared comes between the copy of a step and its erasure, since a device keeps its spared values only while it has points.
func (j *Job) moveSpared(ctx context.Context, expired client.SparedMove) error {
	if !j.Change.Markers {
		return nil
	}
	moved, err := j.Cluster.MoveSpared(ctx, expired)
	j.Spared += moved
	return err
}

// turn takes steps until no point is under both names, and returns the moves that are left.
func (j *Job) turn(ctx context.Context, moves []*Move) ([]*Move, error) {
	for limit, failures := cmp.Or(j.StepPoints, stepPoints), 0; ; {
		most := max(1, limit>>min(failures, 4))
		step := firstStep(moves, most)
		if failures > 1 { // a long step's own copies can set off the seals and merges that fail it
			step, most = step[:1], min(most, max(1, step[0].Points>>(failures-1)))
		}
		last, points, err := j.move(ctx, step, most)
		if errors.Is(err, client.Conflict) && j.hasLostBaton(ctx) {
			return moves, errOvertaken
		}
		if failures++; j.isPassing(ctx, step, err) && failures < tries && sched.Sleep(ctx, sched.Real, time.Duration(failures-1)*100*time.Millisecond) == nil {
			continue
		} else if errors.Is(err, client.Conflict) {
			return moves, fmt.Errorf("points keep coming between those of %s: have their sender use the new name first", step[0].From)
		} else if err != nil {
			return moves, err
		}
		if j.Moved, failures = j.Moved+points.shown, 0; last < step[0].Last {
			step[0].First, step[0].Points = last+1, step[0].Points-points.all
		} else {
			moves = moves[len(step):]
		}
		if j.Progress != nil {
			j.Progress(j.Moved)
		}
		if !slices.ContainsFunc(moves[:min(len(moves), stepSeries)], func(m *Move) bool { return m.copied && m.copiedTo >= m.First }) {
			return moves, nil
		}
	}
}

// hasLostBaton sends a replacement of nothing, which can clash in no other way.
func (j *Job) hasLostBaton(ctx context.Context) bool {
	_, err := j.Cluster.Replace(ctx, &client.Replacement{})
	return errors.Is(err, client.Conflict)
}

// firstStep returns whole series that expire alike, or one that may be too long. It divides a device only if that is too large.
func firstStep(moves []*Move, limit int64) []*Move {
	n, devices := 1, 0
	for points := moves[0].Points; n < len(moves); n++ {
		if moves[n].keep != moves[0].keep {
			return moves[:n]
		}
		if keyOf(moves[n].From).Device != keyOf(moves[n-1].From).Device {
			devices = n
		}
		if points += moves[n].Points; points > limit || n == stepSeries {
			return moves[:cmp.Or(devices, n)]
		}
	}
	return moves
}

// isPassing reports whether a step may succeed from a newer snapshot. Its oldest points may have expired meanwhile, or a rule
// may have stored a statistic under the new name.
func (j *Job) isPassing(ctx context.Context, step []*Move, err error) bool {
	if !errors.Is(err, client.RefusedPoints) {
		return errors.Is(err, client.Conflict)
	}
	refusal, _ := errors.AsType[*client.Error](err)
	lasting := slices.DeleteFunc(slices.Clone(refusal.Refused), func(r client.Refusal) bool { return r.Reason == "too_old" })
	if len(lasting) == 0 || j.Change.noteFollowing(ctx, step) != nil {
		return len(lasting) == 0
	}
	return !slices.ContainsFunc(lasting, func(r client.Refusal) bool {
		return r.Reason != "conflict" || !slices.ContainsFunc(step, func(m *Move) bool { return m.followsAt(r.T) })
	})
}

// tally is how many points have moved, with stale markers and without.
type tally struct{ all, shown int64 }

// move moves the points of some series up to a time. That is all of them, unless there is one series with more than limit.
func (j *Job) move(ctx context.Context, step []*Move, limit int64) (last int64, _ tally, _ error) {
	first, last := extent(step)
	var dueBy int64
	if step[0].keep != 0 {
		kept, err := j.Change.lookUp(ctx, nil)
		if err != nil {
			return 0, tally{}, err
		}
		dueBy, first = kept.Reached, max(first, retention.CountBack(kept.Reached, step[0].keep))
	}
	if first > last {
		return last, tally{}, nil
	}
	expired := j.expiredOf(step, dueBy)
	if err := j.sendLost(ctx, expired); err != nil {
		return 0, tally{}, err
	}
	var sources, targets []client.Series
	erase, moveOf := &client.Replacement{Reason: chart.RenameReason + step[0].To.String()}, map[series.Series]*Move{}
	for _, m := range step {
		sources, targets, moveOf[keyOf(m.From)] = append(sources, m.From), append(targets, m.To), m
		erase.Points = append(erase.Points, client.Points{Series: m.From})
	}
	in, err := j.Cluster.Export(ctx, exactly(sources, first, last))
	if err != nil {
		return 0, tally{}, err
	}
	defer in.Close()
	own := &ownStatistics{change: j.Change, step: step}
	if err := j.rewrite(ctx, exactly(targets, first, last), own); err != nil {
		return 0, tally{}, err
	}
	writer := j.Cluster.NewBulkWriter(ctx, client.BulkOptions{})
	out := copier{send: func(batch []client.Points) error {
		for i, row := range batch {
			m, end := moveOf[keyOf(row.Series)], row.T[len(row.T)-1]
			if batch[i].Series = m.To; !m.copied || end > m.copiedTo {
				m.copied, m.copiedTo = true, end
			}
		}
		if batch = own.leaveOut(batch); len(batch) == 0 {
			return nil
		}
		return writer.Send(batch, nil)
	}}
	if len(step) > 1 {
		limit = math.MaxInt64
	}
	if err = out.copy(in, limit); out.points == limit {
		last = out.last
	}
	in.Close()
	if _, failure := writer.Close(); err != nil || failure != nil {
		return 0, tally{}, cmp.Or(err, explainRefusal(failure))
	}
	if err := j.moveSpared(ctx, expired); err != nil {
		return 0, tally{}, err
	}
	erase.Start, erase.End, erase.UnchangedSince = client.At(time.Unix(0, first)), client.At(time.Unix(0, last+1)), in.Snapshot
	_, err = j.Cluster.Replace(ctx, erase)
	return last, tally{all: out.points, shown: out.points - out.markers}, err
}

// rewrite replaces any points that the targets already have with themselves, so that they count as newly stored. The copies
// of those would be mere replays, and a rename in the other direction could then erase them while this one erases the originals.
func (j *Job) rewrite(ctx context.Context, targets client.Scope, own *ownStatistics) error {
	in, err := j.Cluster.Export(ctx, targets)
	if err != nil {
		return err
	}
	defer in.Close()
	out := copier{send: func(batch []client.Points) error {
		if err := own.add(ctx, batch); err != nil {
			return err
		}
		_, err := j.Cluster.Replace(ctx, &client.Replacement{
			Points: batch, UnchangedSince: in.Snapshot, SamePoints: j.Change.Losses, Reason: "stored again unchanged, for a rename",
		})
		return err
	}}
	return out.copy(in, math.MaxInt64)
}

func explainRefusal(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && len(refusal.Refused) > 0 {
		r := refusal.Refused[0]
		refusal.Message = fmt.Sprintf("%s refuses the point at %s as %s", r.Series, client.At(time.Unix(0, r.T)), r.Reason)
	}
	return err
}
