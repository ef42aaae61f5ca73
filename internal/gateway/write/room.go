package write

// isOwedRoom reports whether a post may pass the line's memory because slow ones hold that. Those that are kept or in the
// cluster cannot make way, and may wait for a store that hangs. So the others always have a quarter. It needs l.mu.
func (l *Line) isOwedRoom(p *Post) bool {
	quick, slow := p.work()+workIn(l.lanes[:sizes]), workIn(l.lanes[sizes:])
	return !p.slow && (slow > 0 || l.keeper.slow.bytes > 0) && quick*p.memory()/p.work() <= l.memory.Most/4 && l.bytes <= 2*l.memory.Most
}

func workIn(lanes []lane) (work int64) {
	for i := range lanes {
		work += lanes[i].waitingWork + lanes[i].awayWork + lanes[i].stuckWork
	}
	return work
}
