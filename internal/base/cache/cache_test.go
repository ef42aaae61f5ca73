package cache

import "testing"

func TestTheLeastRecentlyUsedMakeRoom(t *testing.T) {
	c := New[string, int](3 * (1000 + entryBytes))
	for i, key := range []string{"a", "b", "c", "c"} {
		c.Put(key, i, 1000)
	}
	c.Get("a")
	c.Put("d", 4, 1000)
	c.Put("huge", 5, 2000)
	for key, want := range map[string]bool{"a": true, "b": false, "c": true, "d": true, "huge": false} {
		if _, got := c.Get(key); got != want {
			t.Errorf("%s: kept is %v", key, got)
		}
	}
}
