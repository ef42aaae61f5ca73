package rules

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/rule"
)

// missesAlerts reports whether an alert that the caller could see is not evaluated up to the present in some group.
func (s *Service) missesAlerts(c *catalog, caller *access.Caller, replies []*progressReply, led []bool) bool {
	return slices.ContainsFunc(c.programs, func(p *program) bool {
		if p.Deleted || p.Alert == nil || p.err == nil && caller.Readable != nil && !caller.Readable.MayOverlap(p.reads) {
			return false
		}
		for g, reply := range replies {
			in := progressOf(p, g, reply, led[g])
			if in.State == rule.CannotEvaluate || in.Until == 0 || time.Duration(in.LagNanos) > promisedLag(0) {
				return true
			}
		}
		return s.isIdle() || c.obstacle(p, s.Runtime.Wall()) != nil
	})
}
