package api

import (
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// textStride is how many strings of a row are added at a time.
const textStride = 1 << 10

func (l *loader) addText(group cluster.GroupID, s series.Series, t []int64, all []string) error {
	for len(t) > 0 {
		n, bytes := 0, int64(0)
		for ; n < min(len(t), textStride) && t[n] <= batch.MaxTime && spell.Check(all[n]) == nil; n++ {
			bytes += int64(len(all[n]))
		}
		if n == 0 {
			n = 1
			l.refuse(n, func() batch.Refusal {
				refusal := batch.Refusal{Line: l.points + 1, Reason: batch.Syntax, Series: s.String(), T: new(t[0]), Message: pastLastTime}
				if err := spell.Check(all[0]); err != nil {
					refusal.Reason, refusal.Message = batch.BadString, err.Error()
				}
				return refusal
			})
		} else if err := l.add(group, n, bytes, func(b *batch.Builder) { b.AddText(s, t[:n], all[:n], l.points+1) }); err != nil {
			return err
		}
		t, all = t[n:], all[n:]
	}
	return nil
}
