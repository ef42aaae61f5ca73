package buffers

import "testing"

func TestSizes(t *testing.T) {
	sizes := map[int]int{}
	for n := 0; n < 9<<20; n += 1 + n/97 {
		class, size, ok := classOf(n)
		if size < n || n > 1<<smallestBits && size > n+n/4 {
			t.Fatalf("%d bytes get a buffer of %d", n, size)
		}
		if again, _, _ := classOf(size); ok && (again != class || class >= len(pool.stacks) || sizes[class] != 0 && sizes[class] != size) {
			t.Fatalf("%d bytes: class %d of size %d is given back to class %d", n, class, size, again)
		}
		if ok {
			sizes[class] = size
		}
		Put(make([]byte, n/16))
		if b := Get(n / 15); len(b) != n/15 {
			t.Fatalf("got %d bytes, want %d", len(b), n/15)
		}
	}
}

func TestReuseAndTrim(t *testing.T) {
	pool.trim()
	pool.trim()
	first := Get(1 << 20)
	Put(first)
	if again := Get(1<<20 - 9); &again[0] != &first[0] {
		t.Fatal("the buffer was not reused")
	}
	for range 100 {
		Put(make([]byte, 1<<20))
	}
	keeps := func() int {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		return pool.kept
	}
	if keeps() > pool.most {
		t.Fatalf("%d bytes are kept", keeps())
	}
	pool.trim()
	pool.trim()
	if keeps() != 0 {
		t.Fatalf("%d bytes are kept while idle", keeps())
	}
}
