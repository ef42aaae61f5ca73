package limiter

import (
	"time"

	"github.com/shardline/shardline/internal/admission"
)

// The first requests of a kind come at a guess, which may be a hundred times too low. Once one has ended, the next come
// at their true cost, and in another class. That would seem idle, and a client with one of them would seem to ask for more
// than a flood of the first. So those that still run are then counted at that cost too.

// surcharge is the work that a running request counts for in a class, beyond its own cost.
type surcharge struct {
	class *class
	work  time.Duration
}

// reprice is for a request that has just come. It needs l.mu.
func (l *Limiter) reprice(p *Permit, now time.Duration) {
	const times = 4 // as much work, below which a guess was good enough
	if p.req.Kind == 0 || p.Class() < admission.Long {
		return
	}
	work := p.req.Cost.Work()
	for c := range p.Class() + 1 {
		for e := l.classes[c].running.Front(); e != nil; e = e.Next() {
			other, _ := e.Value.(*Permit)
			if other.req.Kind == p.req.Kind && other.surcharge.class == nil && times*other.req.Cost.Work() < work {
				other.surcharge = surcharge{p.class(), work - other.req.Cost.Work()}
				p.class().work += other.surcharge.work
				l.demand.add(other.req.Client, other.surcharge.work, now)
			}
		}
	}
}

// end is for a request that runs no more. It is not charged again.
func (s *surcharge) end() {
	if s.class != nil {
		s.class.work, s.work = s.class.work-s.work, 0
	}
}
