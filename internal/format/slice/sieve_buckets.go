package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Nearly every bucket of a long chart lies within one page of a sieve. This file turns those into guesses.

// Lend gives guesses the page's candidates and slopes, as those of the even or the odd page.
func (p *SievePage) Lend(g *vector.Guesses) {
	g.Lists[p.index&1] = vector.List{T: p.T, V: p.V}
	*(*[len(p.slopes)]byte)(g.Slopes[p.index&1*len(p.slopes):]) = p.slopes
	*(*[4 * vector.GuessRanges]byte)(g.Slopes[4*vector.SlopeRanges:]) = [4 * vector.GuessRanges]byte(g.Slopes[:])
}

// SetRanges gives a guess the slopes between two marks, which are in one page or in neighbours.
func SetRanges(g *vector.Guess, from, to *Mark) {
	g.Range = from.Page&1*pageGroups + from.Block>>groupBits
	g.Ranges = (to.Page-from.Page)*pageGroups + to.Block>>groupBits - from.Block>>groupBits + 1
}

// IsTame reports whether no block of the page has its sums apart.
func (p *SievePage) IsTame() bool {
	return len(p.values.wild) == 0 && (p.step != 0 || len(p.times.wild) == 0)
}

// SetGuess sets g to the bucket between two marks of the page. It takes no account of links, of wild blocks, or of doubt
// about the marks' ranks.
func (p *SievePage) SetGuess(g *vector.Guess, from, to *Mark) {
	g.List, g.First, g.From, g.To, g.End = p.index&1, from.First, from.Next, to.Next, to.End
	SetRanges(g, from, to)
	g.OriginT, g.OriginV, g.N = p.start, p.base, float64(to.Rank-from.Rank)
	g.SumT, g.SumV = to.T.Sum-from.T.Sum, to.V.Sum-from.V.Sum
	g.ErrT = from.T.Err + to.T.Err + float64(math.Abs(g.SumT)*(4*vector.Epsilon))
	g.ErrV = from.V.Err + to.V.Err + float64(math.Abs(g.SumV)*(4*vector.Epsilon)) + vector.Tiny
}

// AddBuckets goes on from marks[0], which is in the page, to the places after the run's first ranks[k]+shift points. Each
// gives the next mark, and by SetGuess the next guess. It stops at a rank that is negative, or is past the page or the
// limit, and returns how many it took. It also stops before a bucket of under least points, or within one block.
func (p *SievePage) AddBuckets(guesses []vector.Guess, marks []Mark, ranks []int, shift, limit, least int) (n int) {
	limit, least = min(limit, p.first+p.n), max(least, 1<<p.bits+1)
	ranks = ranks[:min(len(ranks), len(guesses), len(marks)-1)]
	for n < len(ranks) {
		if vector.InUse() != vector.Portable {
			n += addBucketsAsm(p, &guesses[n], &marks[n], &ranks[n], len(ranks)-n, shift, limit, least)
			p.placed, p.placedBlock = marks[n].First, marks[n].Block
		}
		if n == len(ranks) || ranks[n] < 0 || ranks[n]+shift > limit || ranks[n]+shift-marks[n].Rank < least {
			break
		}
		p.MarkRank(&marks[n+1], ranks[n]+shift)
		p.SetGuess(&guesses[n], &marks[n], &marks[n+1])
		n++
	}
	return n
}
