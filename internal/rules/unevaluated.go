package rules

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/rule"
)

// noteUnevaluated marks a list if an alert that the caller could see is not evaluated up to the present in some group.
func (s *Service) noteUnevaluated(all *rule.Alerts, c *catalog, caller *access.Caller, replies []*progressReply, led []bool) {
	for _, p := range c.programs {
		if p.Deleted || p.Alert == nil || p.err == nil && caller.Readable != nil && !caller.Readable.MayOverlap(p.reads) {
			continue
		}
		if s.isIdle() || s.obstacle(c, p, s.Runtime.Wall()) != nil {
			all.Unevaluated = true
			continue
		}
		for g, reply := range replies {
			in := progressOf(p, g, reply, led[g])
			isLate := time.Duration(in.LagNanos) > promisedLag(0) // a leader that has lost its followers may still answer
			if isLate && in.Until != 0 {
				all.Until = min(in.Until, cmp.Or(all.Until, in.Until))
			}
			all.Unevaluated = all.Unevaluated || isLate || in.Until == 0 || in.State == rule.CannotEvaluate
		}
	}
}
