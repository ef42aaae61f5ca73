package write

import (
	"slices"
	"testing"
	"time"
)

func TestLargeLatePostsAreJoinedOnlyWithThoseOfTheirTime(t *testing.T) {
	now := int64(time.Hour)
	posts := []*Post{
		{Points: 75}, {Points: 5000, First: now / 2}, {Points: 75, First: now / 2}, {Points: 5000, First: now / 4},
		{Points: 5000, First: now}, {Points: 5000, First: now}, {Points: 5000, First: now/2 + int64(time.Second)},
	}
	want := [][]*Post{{posts[0], posts[2]}, {posts[1], posts[6]}, {posts[3]}, {posts[4], posts[5]}}
	if got := (&Way{Cluster: leaders(nil)}).divide(posts, 30_000, now, true); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got the parties %v, want %v", got, want)
	}
}

func TestABackfillsRequestsForTheSameDevicesAreNotJoined(t *testing.T) {
	posts := []*Post{{Points: 5000, Device: 1}, {Points: 5000, Device: 2}, {Points: 5000, Device: 1}}
	if got := (&Way{Cluster: leaders(nil)}).divide(posts, 30_000, int64(time.Hour), true); !slices.EqualFunc(got, [][]*Post{posts[:2], posts[2:]}, slices.Equal) {
		t.Errorf("got the parties %v of %v", got, posts)
	}
}

func TestLargePostsOfTheSameDevicesAreNotJoinedInASlowCluster(t *testing.T) {
	posts := []*Post{{Points: 12_000, Device: 1}, {Points: 12_000, Device: 1}, {Points: 12_000, Device: 2}, {Points: 5000, Device: 2}}
	if got := (&Way{Cluster: leaders(nil)}).divide(posts, 30_000, 0, false); !slices.EqualFunc(got, [][]*Post{posts[:1], posts[1:]}, slices.Equal) {
		t.Errorf("got the parties %v of %v", got, posts)
	}
}
