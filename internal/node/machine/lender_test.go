package machine

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

type borrower struct {
	size, most int64
	pageCache  tuning.PageCache
}

func (b *borrower) Size() int64                                { return b.size }
func (b *borrower) Fit(most int64, pageCache tuning.PageCache) { b.most, b.pageCache = most, pageCache }

func TestTheCacheGetsWhatNobodyElseUses(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		heap, held, available, most int64
		want                        int64
		pageCache                   tuning.PageCache
	}{
		"a machine of the right size": {heap: 1000, held: 500, available: 2000, want: 2000, pageCache: tuning.Consult},
		"a large machine":             {heap: 1000, held: 2000, available: 60_000, want: 2000, pageCache: tuning.Overflow},
		"a full heap":                 {heap: 3100, held: 2000, available: 60_000, want: 100, pageCache: tuning.Overflow},
		"other programs":              {heap: 1000, held: 1000, available: 28, want: 900, pageCache: tuning.Consult},
		"next to nothing":             {heap: 1000, held: 40, available: 40, want: 60, pageCache: tuning.Consult},
		"a bound":                     {heap: 1000, held: 0, available: 60_000, most: 300, want: 300},
	} {
		b := &borrower{size: c.held * mib}
		l := &lender{
			line: 3000 * mib, least: 100 * mib, most: c.most * mib, cache: b,
			now: func() time.Duration { return 0 }, available: func() int64 { return c.available * mib },
		}
		l.look(c.heap * mib)
		if b.most != c.want*mib || b.pageCache != c.pageCache {
			t.Errorf("%s: got %d MiB and %v", name, b.most/mib, b.pageCache)
		}
	}
}

func TestTheCacheGivesWayToTheHeapBeforeTheSystemIsAskedAgain(t *testing.T) {
	b := &borrower{size: 1 << 30}
	l := &lender{line: 100 << 30, cache: b, now: func() time.Duration { return 0 }, available: func() int64 { return othersReserve }}
	l.look(1 << 30)
	l.look(1<<30 + 300<<20)
	if want := int64(1<<30 - 300<<20); b.most != want {
		t.Errorf("the cache may take %d bytes, want %d", b.most, want)
	}
}

func TestAvailableMemoryIsTheLeastOfTheMachineAndEachCgroup(t *testing.T) {
	root := fstest.MapFS{}
	if got := availableMemory(root); got < 1<<50 {
		t.Errorf("a system that does not say has %d", got)
	}
	for _, step := range []struct {
		files map[string]string
		want  int64
	}{
		{map[string]string{"proc/meminfo": "MemTotal:  9 kB\nMemAvailable:       8000 kB\n", "proc/self/cgroup": "0::/a/b\n"}, 8000 << 10},
		{map[string]string{"sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/b/memory.current": "500\n"}, 8000 << 10},
		{map[string]string{
			"sys/fs/cgroup/a/memory.max": "1000\n", "sys/fs/cgroup/a/memory.current": "900\n",
			"sys/fs/cgroup/a/memory.stat": "anon 700\ninactive_file 150\nactive_file 30\n",
		}, 280},
		{map[string]string{"sys/fs/cgroup/memory.max": "1000\n", "sys/fs/cgroup/memory.current": "990\n"}, 10},
	} {
		for name, text := range step.files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := availableMemory(root); got != step.want {
			t.Errorf("with %v: got %d, want %d", step.files, got, step.want)
		}
	}
}
