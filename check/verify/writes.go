package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/check/history"
)

// write is the points of one batch for one device. However often the batch is sent, the write takes effect
// at one moment between call and done.
type write struct {
	batch      *history.Batch
	device     int
	call, done int64
	won        int             // the points that it stored
	after      map[*write]bool // the writes that reached one of its cells first
}

func (w *write) String() string { return fmt.Sprintf("batch %d for device %d", w.batch.ID, w.device) }

// value is what a cell holds, and who put it there.
type value struct {
	bits   uint64
	writer *write
}

// findStored collects the value of every cell that any answer shows.
func (b *board) findStored() {
	b.stored = map[cell]value{}
	for _, op := range b.reads {
		for _, line := range op.Lines {
			for i, t := range line.T {
				at, bits := cell{line.S, t}, math.Float64bits(line.V[i])
				if old, seen := b.stored[at]; !seen {
					b.stored[at] = value{bits: bits}
				} else if old.bits != bits {
					b.fail(TwoValues, "%s has %v at %v, where another read has %v", describe(op), line.V[i], at, math.Float64frombits(old.bits))
				}
			}
		}
	}
}

// checkWrites finds the writer of each stored value, and holds each write's answer to what was stored. It
// returns the writes that took effect.
func (b *board) checkWrites() []*write {
	parts := make([][history.Devices]*write, len(b.batches))
	for i, batch := range b.batches {
		parts[i] = b.claim(batch)
	}
	for at, v := range b.stored {
		if v.writer == nil {
			b.fail(Phantom, "board %d has %v at %v", b.id, math.Float64frombits(v.bits), at)
		}
	}
	var effective []*write
	for i, batch := range b.batches {
		if batch.Old || len(b.attempts[batch.ID]) == 0 {
			continue
		}
		b.checkBatch(batch, parts[i])
		for _, w := range parts[i] {
			if w != nil && w.tookEffect() {
				effective = append(effective, w)
			}
		}
	}
	return effective
}

func (w *write) tookEffect() bool { return w.won > 0 || w.done != math.MaxInt64 }

// claim splits a batch by device, and marks the stored values that it was the first to carry.
func (b *board) claim(batch *history.Batch) (parts [history.Devices]*write) {
	attempts := b.attempts[batch.ID]
	if len(attempts) == 0 {
		return parts
	}
	earlierLine := make(map[cell]bool, len(batch.Points))
	for _, p := range batch.Points {
		device, at := p.S.Device(), cell{p.S, p.T}
		if parts[device] == nil {
			parts[device] = &write{batch: batch, device: device, call: attempts[0].Call, done: b.firstAcknowledged(batch), after: map[*write]bool{}}
		}
		if v, ok := b.stored[at]; ok && v.writer == nil && v.bits == math.Float64bits(p.V) && !earlierLine[at] {
			b.stored[at] = value{v.bits, parts[device]}
			parts[device].won++
		}
		earlierLine[at] = true
	}
	return parts
}

func (b *board) checkBatch(batch *history.Batch, parts [history.Devices]*write) {
	var conflicts []history.Refusal
	var missing []history.Point
	for _, p := range batch.Points {
		w := parts[p.S.Device()]
		v, ok := b.stored[cell{p.S, p.T}]
		if !ok {
			if w.tookEffect() {
				missing = append(missing, p)
			}
			continue
		}
		if v.writer != nil && v.writer != w {
			w.after[v.writer] = true
		}
		if v.bits != math.Float64bits(p.V) {
			conflicts = append(conflicts, history.Refusal{Line: p.Line, Reason: "conflict", S: p.S, T: p.T})
		}
	}
	acknowledged := b.firstAcknowledged(batch)
	switch {
	case len(missing) > 0 && !b.finished():
	case len(missing) > 0 && acknowledged != math.MaxInt64:
		b.fail(Lost, "no read has %d points of batch %d of board %d, acknowledged at %s, such as %+v", len(missing), batch.ID, b.id, clock(acknowledged), missing[0])
	case len(missing) > 0:
		b.fail(Torn, "no read has %d points of batch %d of board %d, such as %+v, but others of the device are stored", len(missing), batch.ID, b.id, missing[0])
	case acknowledged == math.MaxInt64:
		b.Checked["batches never acknowledged"]++
	default:
		b.Checked["points acknowledged"] += len(batch.Points) - len(conflicts)
		b.Checked["conflicts"] += len(conflicts)
		if slices.ContainsFunc(batch.Points, func(p history.Point) bool { return p.S.Field() >= history.Fields }) {
			b.Checked["writes of many fields"]++
		}
		b.checkRefusals(batch, conflicts)
		b.checkReplays(batch, parts, len(batch.Points)-len(conflicts))
	}
}

func (b *board) checkRefusals(batch *history.Batch, want []history.Refusal) {
	const listed = 100
	byLine := func(x, y history.Refusal) int { return cmp.Compare(x.Line, y.Line) }
	for _, op := range b.attempts[batch.ID] {
		if !op.Acknowledged() {
			continue
		}
		// The order within a line is open, so compare the line numbers, and look each refusal up.
		ok := op.RefusedCount == len(want) && (op.Status == 400) == (len(want) > 0) &&
			slices.CompareFunc(op.Refused, want[:min(listed, len(want))], byLine) == 0
		for _, refusal := range op.Refused {
			ok = ok && slices.Contains(want, refusal)
		}
		if !ok {
			b.fail(Conflicts, "%s, batch %d, refuses %d points %+v; the stored values call for %d %+v", describe(op), batch.ID,
				op.RefusedCount, op.Refused[:min(3, len(op.Refused))], len(want), want[:min(3, len(want))])
		}
	}
}

// checkReplays requires that each of a batch's writes was new in exactly one attempt, and a replay in the
// others. Of the batch's points, matching equal the stored value.
func (b *board) checkReplays(batch *history.Batch, parts [history.Devices]*write, matching int) {
	won, possible := 0, map[int]bool{0: true} // the numbers of new points that some set of the writes has
	for _, w := range parts {
		if w == nil {
			continue
		}
		for n := won; n >= 0; n-- {
			possible[n+w.won] = possible[n+w.won] || possible[n]
		}
		won += w.won
	}
	acknowledged := b.firstAcknowledged(batch)
	claimed, unknown, earliest := 0, false, int64(math.MaxInt64)
	for _, op := range b.attempts[batch.ID] {
		if !op.Acknowledged() || op.Replays < 0 {
			unknown = unknown || op.Call < acknowledged
			earliest = min(earliest, op.Call)
			continue
		}
		b.Checked["replays"] += op.Replays
		fresh := matching - op.Replays
		if !possible[fresh] || fresh > 0 && op.Call > acknowledged {
			b.fail(Replays, "%s counts %d replays among %d points of batch %d, which stored %d", describe(op), op.Replays, matching, batch.ID, won)
			return
		}
		claimed += fresh
		if fresh > 0 {
			earliest = min(earliest, op.Call)
		}
	}
	if claimed > won || claimed < won && !unknown {
		b.fail(Replays, "the answers to batch %d of board %d count %d points as new, but it stored %d", batch.ID, b.id, claimed, won)
		return
	}
	for _, w := range parts {
		if w != nil && w.won > 0 {
			w.call = earliest // an attempt that was all replays stored nothing
		}
	}
}

// finished reports whether the board was read whole after everything else.
func (b *board) finished() bool {
	return slices.ContainsFunc(b.reads, func(op *history.Op) bool { return op.Final && op.Whole() })
}
