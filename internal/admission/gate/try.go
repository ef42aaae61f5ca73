package gate

import "github.com/shardline/shardline/internal/admission"

// TryAcquire is Acquire if that needs no wait, and reports whether it did.
func (g *Gate) TryAcquire(key admission.Flow, size int64) bool {
	f, w := g.join(key, g.rt.Now(), size)
	if w != nil {
		g.leave(f, w)
	}
	return w == nil
}
