package model

import "strings"

// A group has three replicas. An election, a transfer of a log and an inquiry are one step each. A cover and a claim to a
// reign take two, with any others between. Nobody is ever known to be dead, so a reign may begin beside a working leader.

const (
	replicas = 3
	leap     = 4 // terms of one reign
	everyone = 1<<replicas - 1
	fallible = 1 // the replica whose disk may be put back or emptied
)

// log has a byte for each entry: its term, and who made it. A heir's checkpoint is an entry too.
type log string

func (l log) add(term uint8, by int) log { return l + log([]byte{term<<2 | uint8(by)}) }
func (l log) termAt(index int) uint8     { return l[index-1] >> 2 }
func (l log) reign() uint8               { return l.term() / leap }
func (l log) extends(prefix log) bool    { return strings.HasPrefix(string(l), string(prefix)) }

func (l log) term() uint8 {
	if l == "" {
		return 0
	}
	return l.termAt(len(l))
}

// index is that of the last entry, as the cut sees it. Each reign's are beyond those of the one before.
func (l log) index() int { return int(l.reign())<<8 + len(l) }

// rank orders logs as an election does.
func (l log) rank() int { return int(l.term())<<8 + len(l) }

type disk struct {
	log          log
	term, commit uint8
	voters       uint8 // a bit each
}

type replica struct {
	disk
	leads, silent bool
	minLast       uint16
	claim         uint8 // the reign that this process has had committed, and not yet begun
}

type state struct {
	replica   [replicas]replica
	copy      disk // of the fallible replica
	copied    bool
	lost      bool  // its disk has been put back
	reign     uint8 // in the topology
	confirmed log   // the cut has its term and index
	cover     log   // on its way to the control group
}

// rules bounds the search, and can leave out a safeguard.
type rules struct {
	entries       int   // in a log, beside the first
	terms, reigns uint8 // elections in a reign; reigns

	coversAnyTerm, heirUnchecked, cutWithoutTerm, majorityEndsRule bool
}

func first() (s state) {
	s.confirmed = log("").add(0, 0)
	for i := range s.replica {
		s.replica[i].disk = disk{log: s.confirmed, commit: 1, voters: everyone}
	}
	return s
}

// holds is what a heir checks, from the cut's term and index alone.
func (r rules) holds(d disk, cut log) bool {
	if d.log[:d.commit].index() >= cut.index() {
		return true
	}
	for i := len(cut); i <= len(d.log); i++ {
		if d.log[:i].reign() == cut.reign() && (r.cutWithoutTerm || d.log.termAt(i) == cut.term()) {
			return true
		}
	}
	return false
}

// steps calls next with each state that can follow, and returns what is wrong with this one, if anything.
func (r rules) steps(s state, next func(state)) (fault string) {
	if s.cover != "" && (s.cover.reign() >= s.reign || r.coversAnyTerm) {
		if !s.cover.extends(s.confirmed) && !s.confirmed.extends(s.cover) {
			return "two histories were confirmed"
		}
		if t := s; s.cover.index() > s.confirmed.index() {
			t.confirmed, t.cover = s.cover, ""
			next(t)
		}
	}
	for i, n := range s.replica {
		if committed := n.log[:n.commit]; committed.index() >= s.confirmed.index() && !committed.extends(s.confirmed) {
			return "a replica would answer for the cut from another history"
		}
		r.ownSteps(s, i, next)
		for j := range replicas {
			if j != i {
				r.elect(s, i, j, next)
				r.replicate(s, i, j, next)
				r.crown(s, i, j, next)
			}
		}
	}
	if !s.lost && r.holders(s) < 2 {
		return "with sound disks, the loss of one replica would leave no heir"
	}
	return ""
}

func (r rules) holders(s state) (count int) {
	for _, n := range s.replica {
		if r.holds(n.disk, s.confirmed) {
			count++
		}
	}
	return count
}

func (r rules) ownSteps(s state, i int, next func(state)) {
	n := s.replica[i]
	change := func(f func(t *state, n *replica)) {
		t := s
		f(&t, &t.replica[i])
		next(t)
	}
	if i == fallible && !s.lost { // a restart on a sound disk adds nothing: any replica may pause for as long
		if !s.copied {
			change(func(t *state, n *replica) { t.copy, t.copied = n.disk, true })
		}
		change(func(t *state, n *replica) {
			*n, t.copy, t.copied, t.lost = replica{disk: s.copy, silent: true}, disk{}, false, true
		})
	}
	if n.silent {
		r.inquire(s, i, next)
	}
	if n.leads && len(n.log) <= r.entries {
		change(func(_ *state, n *replica) { n.log = n.log.add(n.term, i) })
	}
	if n.term/leap < s.reign {
		change(func(_ *state, n *replica) { n.term, n.leads = s.reign*leap, false })
	}
	if s.reign < r.reigns && n.log != "" {
		change(func(t *state, n *replica) { t.reign, n.claim = s.reign+1, s.reign+1 })
	}
}

// inquire is the restart rule, for each set of peers that is enough.
func (r rules) inquire(s state, i int, next func(state)) {
	for asked := uint8(1); asked <= everyone; asked++ {
		t, newest, term, minLast := s, disk{}, uint8(0), 0
		for j, peer := range s.replica {
			if asked>>j&1 == 1 && peer.log != "" && (newest.log == "" || peer.log.reign() > newest.log.reign()) {
				newest = peer.disk
			}
		}
		for j, peer := range s.replica {
			if asked>>j&1 == 1 {
				term, minLast, t.replica[j].leads = max(term, peer.term), max(minLast, peer.log.rank()), false
			}
		}
		enough := newest.voters&^asked == 0 || r.majorityEndsRule && asked != 1<<i
		if n := &t.replica[i]; asked>>i&1 == 1 && newest.log != "" && enough {
			n.silent, n.term, n.minLast = false, term, uint16(minLast)
			next(t)
		}
	}
}

func (r rules) elect(s state, i, j int, next func(state)) {
	n, voter := &s.replica[i], &s.replica[j]
	term := max(n.term, voter.term) + 1
	if n.silent || voter.silent || n.voters>>i&n.voters>>j&1 == 0 || term%leap > r.terms || n.log.reign() < term/leap ||
		n.log.rank() < max(voter.log.rank(), int(voter.minLast), int(n.minLast)) || len(n.log) > r.entries {
		return
	}
	n.term, n.leads, n.log, n.minLast = term, true, n.log.add(term, i), 0
	voter.term, voter.leads = term, false
	next(s)
}

func (rules) replicate(s state, i, j int, next func(state)) {
	n, follower := &s.replica[i], &s.replica[j]
	if !n.leads || follower.silent || follower.term > n.term {
		return
	}
	*follower = replica{disk: n.disk, claim: follower.claim}
	if n.voters>>j&1 == 1 {
		n.commit = uint8(len(n.log))
		t := s
		t.cover = n.log
		next(t)
	}
	next(s)
}

// crown begins a reign with two voters.
func (r rules) crown(s state, i, partner int, next func(state)) {
	n := &s.replica[i]
	if n.claim == 0 || n.term/leap > n.claim || !r.holds(n.disk, s.confirmed) && !r.heirUnchecked {
		return
	}
	origin := n.log.add(n.claim*leap, i)
	*n = replica{disk: disk{log: origin, term: n.claim * leap, commit: uint8(len(origin)), voters: 1<<i | 1<<partner}}
	next(s)
}
