package write

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
)

// hung is leaders whose store hangs.
func hung(ctx context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
	if part.First < 0 {
		<-ctx.Done()
	}
	return batch.Outcome{}, ctx.Err()
}

func lateParts(device int) Parts {
	var b batch.Builder
	for at := range int64(2000) {
		_ = rows{{id: fmt.Sprintf("a%03d", device), t: at - 2000}}.Fill(&b, nil)
	}
	return b.Split(1)
}

func TestKeptWritesOnAHungStoreLeaveTurnsAndMemoryToOtherKeptOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := lateParts(0)
		outage, mend := context.WithCancel(t.Context())
		l, end := lineTo(func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
			outcome, _ := hung(outage, part, nil)
			return outcome, nil
		}, 2, 1, 400*late.Post(Sender{}).Bytes, slog.DiscardHandler)
		for i := range 1000 {
			if l.Keep(Sender{}, lateParts(i)); i == 500 {
				time.Sleep(time.Second)
				l.Keep(Sender{}, postOf("b"))
			}
		}
		if time.Sleep(time.Second); l.Stats().Stored != 1 || l.Stats().Dropped == 0 {
			t.Errorf("got %+v, want the live write stored and some late ones dropped", l.Stats())
		}
		mend()
		end()
	})
}

func TestWritesOnAHungStoreLeaveMemoryToLiveOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = 1 << 20
		l, end := lineTo(hung, 2, 1, most, slog.DiscardHandler)
		defer end()
		late := func() *Post {
			return &Post{Source: rows{{id: "a", t: -1}}, Points: 1, First: -1, Bytes: most / 10, Answer: func(error) {}}
		}
		for range 10 {
			l.Add(late())
		}
		if err := l.Write(late()); !errors.Is(err, ErrOverloaded) {
			t.Errorf("one more late write got %v", err)
		}
		if err := l.Write(&Post{Source: rows{{id: "b", t: 1}}, Points: 1, Bytes: most / 10}); err != nil {
			t.Errorf("the live write got %v", err)
		}
	})
}

func TestAFloodThatIsSlowToCheckHoldsUpNoLiveWrite(t *testing.T) {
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
