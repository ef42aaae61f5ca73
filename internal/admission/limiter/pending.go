package limiter

// Pending returns a Permit that holds nothing, for a request that comes from another Limiter. Change waits for its turn.
func (l *Limiter) Pending(r Request) *Permit { return &Permit{l: l, req: r} }
