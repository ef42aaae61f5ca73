package liveness

import "time"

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
