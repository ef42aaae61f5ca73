package reference

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Patched returns the line that a patch makes of a held one.
func Patched(held, line chart.Line) chart.Line {
	p, first, last := line.Patch, line.T[0], line.T[len(line.T)-1]
	line.Patch, line.T, line.V = nil, slices.Clone(line.T), slices.Clone(line.V)
	for i, t := range held.T {
		if t > last && t <= p.Until {
			line.T, line.V = append(line.T, t), append(line.V, held.V[i])
		}
	}
	line.T, line.V = append(line.T, p.T...), append(line.V, p.V...)
	kept := slices.DeleteFunc(slices.Clone(held.Gaps), func(g chart.Gap) bool { return g.BeforeT < first || g.AfterT > p.Until })
	line.Gaps = append(kept, line.Gaps...)
	return line
}
