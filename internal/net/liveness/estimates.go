package liveness

import (
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// spread estimates the top of a distribution as TCP does for its timeout (RFC 6298).
type spread struct{ mean, deviation time.Duration }

func (s *spread) add(sample time.Duration) {
	s.deviation += ((sample - s.mean).Abs() - s.deviation) / 4
	s.mean += (sample - s.mean) / 8
}

func (s *spread) most() time.Duration { return s.mean + 4*s.deviation }

// horizon is the distance to the farthest node. In a large cluster a flood's calls are often the first to their nodes,
// and their time on the way would pass for distance. So after the first calls it grows only slowly.
type horizon struct {
	distance time.Duration
	samples  int
	at       time.Duration
}

// clip returns how much of a node's distance is to be believed.
func (h *horizon) clip(distance, now time.Duration) time.Duration {
	const first, slowness = 32, 500 // 2 ms a second
	most := h.distance + (now-h.at)/slowness
	if h.samples < first {
		most, h.samples = distance, h.samples+1
	}
	h.distance, h.at = max(h.distance, min(distance, most)), now
	return min(distance, h.distance)
}

// holdUp is a moving mean of the time for which answers were held up on their way. A node that other processes keep
// from its cores reports no backlog and answers every ping, so only this shows it.
type holdUp time.Duration

// add counts a long delay as a short one, so that it takes several.
func (h *holdUp) add(delay time.Duration, memory int) {
	*h += (holdUp(min(delay, tuning.PingAfter)) - *h) / holdUp(memory)
}

// standsOut is never true in a cluster that is short of cores as a whole.
func (h *holdUp) standsOut(usual holdUp) bool { return *h > holdUp(tuning.PingAfter/4) && *h > 3*usual }
