package api

import (
	"time"

	"github.com/shardline/shardline/internal/net/socket"
)

// The limits that docs/reference/http-api.md states. Those of a series, a selector, a line and a record batch are in
// their own packages.
const (
	maxWriteBytes    = 128 << 20 // of line protocol, as sent and after gzip
	maxQueryBytes    = 4 << 20
	maxSelectors     = 2_000
	maxSelectorBytes = 1 << 20 // of all of a request's selectors
	maxExactSeries   = 20_000
	maxDerived       = 256
	maxExports       = 16
	spareExports     = 8

	defaultListed = 10_000
	maxListed     = 100_000
)

const (
	// A sender may fall this far behind the lowest rate.
	sendPatience      = 30 * time.Second
	lowestBytesPerSec = 4 << 10
	chunkedReadBytes  = 16 << 10 // as a TLS record, which also counts only once it is whole
	// When memory is short, it may fall only this far behind a much higher one.
	hurriedPatience    = time.Second
	hurriedBytesPerSec = 1 << 20

	// An answer that has waited spoolAfter for its reader moves to disk, to free its budget.
	spoolAfter    = 250 * time.Millisecond
	maxSpoolBytes = 4 << 30
	pieceBytes    = 64 << 10
)

var (
	// A client that takes none of its answer for so long counts as gone.
	readPace = &socket.Pace{Bytes: 1, Within: 60 * time.Second}
	// unspooledPace replaces readPace for an answer that cannot move to disk, and so keeps its budget.
	unspooledPace = &socket.Pace{Bytes: 32 << 10, Within: 5 * time.Second}
)
