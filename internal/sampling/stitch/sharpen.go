package stitch

import "slices"

// mostSharpenings bounds the rounds that go into single doubts, before a series is walked again with all its sums in full.
const mostSharpenings = 6

// askSharper asks for the exact sums that the pieces in doubt look ahead to, and forgets their walks. Those of other
// pieces stay, as each was proved for every sum within its slack. It reports false if all sums are to be fetched.
func (c *Chart) askSharper(r *Round) bool {
	if c.inFull || c.sharpened == mostSharpenings || slices.ContainsFunc(c.pieces, func(p piece) bool { return p.doubt && p.sharp }) {
		return false
	}
	c.phase, c.settled, c.sharpened = sharpening, 0, c.sharpened+1
	next := 0 // the first piece that has not been asked
	for i := range c.pieces {
		p := &c.pieces[i]
		p.picks, p.more = columns{}, columns{}
		if !p.doubt {
			continue
		}
		p.doubt, p.sharp, p.walks = false, true, nil
		end := c.lookAheadEnd(i)
		for next = max(next, i+1); next < end; next++ {
			r.add(next, 40, 0, appendFlag(c.pieces[next].place.append(r.begin(opSurvey)), true))
		}
	}
	return true
}

// lookAheadEnd returns the piece after the last that has points in piece i's last bucket or in the next.
func (c *Chart) lookAheadEnd(i int) int {
	begun := 0 // buckets after that last one
	for i++; i < len(c.pieces) && begun < 2; i++ {
		if !c.pieces[i-1].open {
			if begun++; begun == 2 {
				break
			}
		}
		begun += c.pieces[i].touched - 1
	}
	return i
}
