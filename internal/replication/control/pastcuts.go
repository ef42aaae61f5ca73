package control

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

const pastCutEvery, pastCutsKept = time.Second, 128

// pastCuts are some of the cuts that a node has known, oldest first. A pause adds none, and so pushes none out.
type pastCuts []pastCut

type pastCut struct {
	cut cluster.Cut
	at  time.Duration
}

func (p *pastCuts) note(cut cluster.Cut, now time.Duration) {
	if n := len(*p); n == 0 || now-(*p)[n-1].at >= pastCutEvery {
		*p = append(*p, pastCut{cut, now})
	}
	if len(*p) > pastCutsKept {
		p.thin(now)
	}
}

// thin drops the cut that leaves the shortest hole for its age. So a write that has waited for hours still finds one
// from not long before it came.
func (p *pastCuts) thin(now time.Duration) {
	hole := func(i int) float64 { return float64((*p)[i+1].at-(*p)[i-1].at) / float64(now-(*p)[i].at) }
	least := 1
	for i := 2; i < len(*p)-1; i++ {
		if hole(i) < hole(least) {
			least = i
		}
	}
	*p = slices.Delete(*p, least, least+1)
}

// CutBefore returns a cut that was committed by a time of this node's Runtime, or nil if it knows none so old.
func (c *Client) CutBefore(at time.Duration) cluster.Cut {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, past := range slices.Backward(c.past) {
		if past.at <= at {
			return past.cut
		}
	}
	for group, index := range c.recalled {
		if group >= len(c.cut) || index > c.cut[group] { // the cluster has lost its latest entries
			return nil
		}
	}
	return c.recalled
}
