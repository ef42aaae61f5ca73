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
		*p = append(slices.Delete(*p, 0, max(0, n+1-pastCutsKept)), pastCut{cut, now})
	}
}

// CutBefore returns a cut that was committed by a recent time of this node's Runtime, or nil if it knows none so old.
func (c *Client) CutBefore(at time.Duration) cluster.Cut {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, past := range slices.Backward(c.past) {
		if past.at <= at {
			return past.cut
		}
	}
	return nil
}
