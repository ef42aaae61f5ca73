package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

func TestARuleThatIsLoggedButNotFinalCanBeTakenBack(t *testing.T) {
	onOneNode(t, func(r *rig) {
		old := r.now() - int64(week)
		r.keepOnly(year)
		r.process.Sleep(2 * time.Second)
		r.failCovers = true
		r.keepOnly(time.Hour)
		r.process.Sleep(3 * time.Second)
		r.require(r.Home.LastCutoff(0) > old, "the short rule was not logged")

		r.failCovers = false
		_, err := r.ChangeRetention(context.Background(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: year}})
		r.must(err)
		r.store(line{"a", 1, old})
		r.require(r.pointsLeft() == 1, "a point of a week ago is refused under a rule of a year")
	})
}
