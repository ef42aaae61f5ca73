package home

// Heads that fill at one rate and seal in turn are half full on average. So a node lends the memory of its emptier heads
// to the fuller ones, which makes the runs of a seal half as long again where memory is short. It lends each head as much
// as the fullest is above the mean. That one then reaches its limit when all together do, and the seals spread by themselves.
//
// That memory is otherwise the garbage collector's, which takes all cores if it has too little. So the heads also count as
// full when they are so by what the heap can spare. That only has the fullest sealed, and keeps no write waiting.

// fullness is the bytes of a head, and what it may have of its own.
type fullness struct{ bytes, limit int64 }

// loanFor returns the percentage that each head may have above its own limit. capacity is that of a memory.Share.
func loanFor(heads []fullness, capacity func(held int64) int64) (percent int64) {
	var (
		all     fullness
		fullest int64
	)
	for _, h := range heads {
		all, fullest = fullness{all.bytes + h.bytes, all.limit + h.limit}, max(fullest, 100*h.bytes/h.limit)
	}
	if all.bytes >= all.limit {
		return 0
	}
	mean := 100 * all.bytes / all.limit
	if fullest > usualSealPercent/2 { // asking a full heap starts a collection, which an idle node must not
		mean = max(mean, min(100*all.bytes/max(1, capacity(all.bytes)), usualSealPercent+5))
	}
	return min(max(fullest-mean, 0), 100)
}

func (s *Service) announceLoan(replicas []*replica) {
	heads := make([]fullness, len(replicas))
	for i, r := range replicas {
		heads[i] = fullness{r.state.Stats().HeadBytes, r.ownHeadLimit()}
	}
	s.Host.SetLoan(loanFor(heads, s.heads.Capacity))
}

// headHasRoom reports whether a head of so many bytes takes more points.
func (r *replica) headHasRoom(bytes int64) bool {
	own := r.ownHeadLimit()
	return bytes < own || bytes < own+own*r.svc.Host.Loan(r.group)/100
}

// sealPercent is the percentage of its own limit at which a head is sealed, given the one that it has with no loan.
func sealPercent(alone, loan int64) int64 { return min(alone+loan, usualSealPercent) + loan }

// usualSealPercent leaves room under the limit for the points that come during a seal.
const usualSealPercent = 80
