package verify

import (
	"math"
	"time"

	"github.com/shardline/shardline/check/history"
)

// expiryDelay is how long old points may outlast the rule: the documented minute, and time for a fault.
const expiryDelay = int64(90 * time.Second)

// checkRetention follows the points before the horizon. They stay until the rule is set, then go for good.
func (b *board) checkRetention() {
	ruleFrom, overdue := int64(math.MaxInt64), int64(math.MaxInt64)
	if b.rule != nil {
		ruleFrom, overdue = b.rule.From, b.rule.To+expiryDelay
	}
	for _, batch := range b.batches {
		if !batch.Old || len(b.attempts[batch.ID]) == 0 {
			continue
		}
		op := b.attempts[batch.ID][0] // an old batch is one point, sent once
		p := batch.Points[0]
		_, seen := b.stored[cell{p.S, p.T}]
		if op.Status == 400 {
			b.Checked["points refused as too old"]++
			if seen || op.Return < ruleFrom || len(op.Refused) != 1 || op.Refused[0].Reason != "too_old" {
				b.fail(Expiry, "%s refuses %+v; stored: %v", describe(op), op.Refused, seen)
			}
		}
		if op.Status == 204 {
			b.followOld(op, p, ruleFrom, overdue)
		}
	}
}

func (b *board) followOld(written *history.Op, p history.Point, ruleFrom, overdue int64) {
	goneBy := int64(math.MaxInt64)
	for _, op := range b.reads {
		whole := b.wholes[op.Snapshot]
		if op.At != "" || whole == nil || op.Call < written.Return {
			continue
		}
		lines := expected(history.Question{Kind: history.Export, Objects: 1 << p.S, Start: p.T, End: p.T + 1}, whole.Lines)
		switch present := len(lines) == 1; {
		case !present && op.Return < ruleFrom:
			b.fail(Lost, "%s lacks %+v before any retention rule", describe(op), p)
		case !present:
			goneBy = min(goneBy, op.Return)
		case op.Call > goneBy:
			b.fail(Expiry, "%s has %+v, which was gone at %s", describe(op), p, clock(goneBy))
		case op.Final && op.Call > overdue:
			b.fail(Expiry, "%s still has %+v", describe(op), p)
		}
	}
	if goneBy != math.MaxInt64 {
		b.Checked["points expired"]++
	}
}
