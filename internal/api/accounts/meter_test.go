package accounts

import (
	"context"
	"errors"
	"testing"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
)

var errSpent = errors.New("the meter is spent")

type spentMeter struct{}

func (spentMeter) Take(_ context.Context, bytes int64) error {
	if bytes > 0 {
		return errSpent
	}
	return nil
}

func TestEveryReadDrawsOnItsMeter(t *testing.T) {
	its, ctx := &link{tables: new(tables)}, access.With(t.Context(), access.Unlimited)
	boards, keys, trail := NewBoards(sched.Real, its), NewKeyring(sched.Real, its, nil), NewTrail(sched.Real)
	must(boards.Save(ctx, "a", &Draft{Title: "a", View: []byte("1")}))
	must(keys.Create(ctx, &access.Grant{Name: "ann", Admin: true}))
	trail.Use(its)
	trail.Begin(ctx, "here", "delete", "all")(nil)

	ctx = memory.WithMeter(ctx, spentMeter{})
	failure := func(_ any, err error) error { return err }
	for what, err := range map[string]error{
		"boards": failure(boards.List(ctx, "")), "a board": failure(boards.Get(ctx, "a")), "tokens": failure(keys.List(ctx)), "the trail": failure(ReadTrail(ctx, its)),
	} {
		if !errors.Is(err, errSpent) {
			t.Errorf("%s: got %v", what, err)
		}
	}
}
