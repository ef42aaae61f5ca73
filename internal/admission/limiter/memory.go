package limiter

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/admission"
)

// Bytes returns the memory that the request holds.
func (p *Permit) Bytes() (bytes int64) {
	p.update(func() { bytes = p.bytes })
	return bytes
}

// Keep gives back all memory but so many bytes.
func (p *Permit) Keep(bytes int64) { p.update(func() { p.setBytes(min(bytes, p.bytes)) }) }

// TryGrow reports whether a running request could raise its memory to so many bytes at once. It passes those that have
// not started, since it gives nothing back until it has ended.
func (p *Permit) TryGrow(bytes int64) (grown bool) {
	p.update(func() {
		grown = p.fits(bytes) && p.fitsClient(bytes)
		if grown {
			p.setBytes(bytes)
		}
	})
	return grown
}

// Grow is TryGrow for a request that would rather queue again, as if it had come at began. It keeps what it holds.
func (p *Permit) Grow(ctx context.Context, bytes int64, began time.Duration) error {
	if p.TryGrow(bytes) {
		return nil
	}
	p.update(func() {
		p.unstall()
		p.leave()
	})
	p.req.Cost.Bytes, p.req.Began, p.spared = bytes, began, false
	return p.wait(ctx, nil)
}

func (p *Permit) setBytes(bytes int64) {
	l, client, more := p.l, p.req.Client, bytes-p.bytes
	if more == 0 {
		return
	}
	p.bytes, l.bytes = bytes, l.bytes+more
	p.class().bytes += more
	l.holders[client] += more
	if l.holders[client] > l.holders[l.top] {
		l.top = client
	}
	if l.holders[client] == 0 {
		delete(l.holders, client)
	}
	address := admission.Address(client)
	l.heldAt[address] += more
	if l.heldAt[address] == 0 {
		delete(l.heldAt, address)
	}
}

// fits reports whether the Permit may hold so many bytes. What one client holds beyond its half, as it may after the
// capacity has shrunk, is left out of the count.
func (p *Permit) fits(bytes int64) bool {
	l, others := p.l, p.l.bytes-p.bytes
	capacity, most := l.memory.Capacity(l.bytes), l.memory.Most
	if l.slight(bytes) {
		capacity, most = capacity+capacity/16, most+most/16
	} else if l.memory.Bars(l.bytes, bytes-p.bytes) {
		return false
	}
	return fitsIn(capacity, others-max(0, p.othersOf(l.top)-capacity/2), bytes) && fitsIn(most, others, bytes)
}

func (p *Permit) fitsClient(bytes int64) bool { return p.fitsName(bytes) && p.fitsAddress(bytes) }

// fitsName keeps half of the memory from any one name.
func (p *Permit) fitsName(bytes int64) bool {
	return p.l.slight(bytes) || fitsIn(p.l.memory.Capacity(p.l.bytes)/2, p.othersOf(p.req.Client), bytes)
}

// fitsAddress keeps a quarter of the memory from all the names at one address, while another has lately asked.
func (p *Permit) fitsAddress(bytes int64) bool {
	l, address := p.l, admission.Address(p.req.Client)
	if l.slight(bytes) || l.demand.addresses.alone(address, l.rt.Now()) {
		return true
	}
	capacity := l.memory.Capacity(l.bytes)
	return fitsIn(capacity-capacity/4, l.heldAt[address]-p.bytes-p.excess(capacity), bytes)
}

// excess returns what a name at the Permit's address holds beyond its half.
func (p *Permit) excess(capacity int64) int64 {
	if admission.Address(p.l.top) != admission.Address(p.req.Client) {
		return 0
	}
	return max(0, p.othersOf(p.l.top)-capacity/2)
}

// othersOf returns what a client holds beside this Permit.
func (p *Permit) othersOf(client string) int64 {
	if client == p.req.Client {
		return p.l.holders[client] - p.bytes
	}
	return p.l.holders[client]
}

// slight reports whether so much memory is too little to matter to others.
func (l *Limiter) slight(bytes int64) bool { return bytes <= l.memory.Most/256 }

// fitsIn lets a request of any size run when it is nearly alone.
func fitsIn(capacity, held, bytes int64) bool { return held <= capacity/8 || held+bytes <= capacity }
