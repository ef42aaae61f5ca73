package write

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// Leaders hold back points far from the present while merges are behind, and then refuse their whole part.
func TestAPostFarFromThePresentHoldsUpNoOther(t *testing.T) {
	store := func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
		if part.Last <= lastNear {
			return batch.Outcome{}, nil
		}
		time.Sleep(3 * time.Second)
		return batch.Outcome{}, cluster.Errorf(cluster.Overloaded, "group 0 %s", home.BehindOnSeals)
	}
	for _, glanced := range []bool{true, false} {
		requests := devicePosts(10)
		requests[5][0].t = lastNear + 1
		for i, got := range postTogether(t, store, 1, requests, func(i int, p *Post) {
			if glanced {
				p.Last = requests[i][0].t
			}
		}) {
			if far := i == 5; far != (got.err != nil) || far != (got.took > tick) {
				t.Errorf("glanced %v: post %d got %v after %v", glanced, i, got.err, got.took)
			}
		}
	}
}
