package registry

import "time"

const (
	// Lease is how long a node trusts its copy of the Grants after it has asked for revocations.
	Lease = 2 * time.Second
	// RevocationTime passes between an announcement and the end of every earlier lease. Clocks do not run quite alike.
	RevocationTime = Lease + Lease/10
)
