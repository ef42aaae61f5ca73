package write

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
)

func TestAFloodThatIsSlowToCheckHoldsUpNoLiveWrite(t *testing.T) {
	hung := func(ctx context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
		if part.First < 0 {
			<-ctx.Done()
		}
		return batch.Outcome{}, ctx.Err()
	}
	late := rows{{id: "a", t: 1}, {id: "a", t: -1}, {id: "a", t: 2}}
	for name, post := range map[string]func() *Post{
		"seen at a glance": func() *Post { return &Post{Source: late, Points: 5000, First: -1} },
		"hidden":           func() *Post { return &Post{Source: late, Points: 5000} },
		"hidden and large": func() *Post { return &Post{Source: late, Points: 2 * JoinedPoints} },
		"parsed as it came": func() *Post {
			p := &Post{Builder: new(batch.Builder), Points: 5000}
			_ = late.Fill(p.Builder, nil)
			return p
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, end := lineTo(hung, 2, 1, 1<<30, slog.DiscardHandler)
			defer end()
			for range 100 {
				p := post()
				p.Answer = func(error) {}
				l.Add(p)
			}
			time.Sleep(time.Second)
			began := time.Now()
			if err := l.Write(&Post{Source: rows{{id: "b", t: 1}}, Points: post().Points}); err != nil || time.Since(began) > tick {
				t.Errorf("%s: the live write got %v after %v", name, err, time.Since(began))
			}
			if time.Sleep(time.Minute); l.Stats().Bytes != 0 {
				t.Errorf("%s: not all were answered: %+v", name, l.Stats())
			}
		})
	}
}
