package api

import "time"

// The limits that docs/http-api.md states. Those of a series, a selector, a line and a record batch are in
// their own packages.
const (
	maxWriteBytes    = 128 << 20 // of line protocol, as sent and after gzip
	maxQueryBytes    = 4 << 20
	maxSelectors     = 2_000
	maxSelectorBytes = 1 << 20 // of all of a request's selectors
	maxExactSeries   = 20_000
	maxExports       = 16
	spareExports     = 8

	defaultListed = 10_000
	maxListed     = 100_000
)

const (
	sealTimeout = 10 * time.Minute

	// A sender may fall this far behind the lowest rate.
	sendPatience      = 30 * time.Second
	lowestBytesPerSec = 4 << 10
	// When memory is short, it may fall only this far behind a much higher one.
	hurriedPatience    = time.Second
	hurriedBytesPerSec = 1 << 20

	// readPatience is how long a client may take none of its answer before it counts as gone.
	readPatience = 60 * time.Second
	// An answer that has waited spoolAfter for its reader moves to disk, to free its budget.
	spoolAfter    = 250 * time.Millisecond
	maxSpoolBytes = 2 << 30
	// unspooledPatience replaces readPatience for an answer that the disk has no room for.
	unspooledPatience = 5 * time.Second
)
