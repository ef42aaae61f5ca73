package limiter

import "github.com/shardline/shardline/internal/admission"

// Want is a request that holds some memory and waits for more.
type Want struct {
	Client      string
	Held, Bytes int64
}

// Obstructs reports whether what a client holds is in the way of a request. If the request's client has used up its
// half, only that client's own memory is. If all memory is short, or its address's share, so is that of the
// clients there that hold no less.
func (l *Limiter) Obstructs(holder string, w Want) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &Permit{l: l, req: Request{Client: w.Client}, bytes: w.Held}
	if !p.fitsName(w.Bytes) {
		return holder == w.Client
	}
	short := !p.fits(w.Bytes)
	if !p.fitsAddress(w.Bytes) {
		short = admission.Address(holder) == admission.Address(w.Client)
	}
	return short && !l.memory.Halted() && p.othersOf(holder) >= max(1, p.othersOf(w.Client))
}

// Overdraw is TryGrow that heeds only the heap, and no share. It is for one at a time of the requests that can give
// nothing back until they get more, as those would otherwise wait for each other for ever.
func (p *Permit) Overdraw(bytes int64) (grown bool) {
	p.update(func() {
		p.l.memory.Capacity(p.l.bytes)
		grown = !p.l.memory.Bars(p.l.bytes, bytes-p.bytes)
		if grown {
			p.setBytes(bytes)
		}
	})
	return grown
}
