package consensus

// Reask says that a process which this node has talked with may have lost its member's place before it answered. What it
// reported then lacks what its successor has promised, so the replicas that are still silent ask all over again. The
// caller must have hung up on that process.
func (h *Host) Reask() {
	for _, r := range h.all() {
		r.reask.Store(true)
	}
}

// reaskIfTold also drops the reports that are on their way, by changing the nonce.
func (r *replica) reaskIfTold() {
	if r.reask.Swap(false) && r.silent && r.inquiry != nil {
		r.inquiry.nonce = r.host.rt.Rand()
		clear(r.inquiry.reports)
		r.ask()
	}
}
