# shellcheck shell=bash
# What arrives late, or again, after a delete.
mutant bar-logged storage/home/overtaken.go '!r.svc.Control.Topology().Has(cluster.Release5)' 'r.svc.Control.Topology().Has(cluster.Release5)' ./internal/storage/home -run TimedOutUndoes
mutant bar-write storage/state/write.go 's.Bars(w.Awaited) ||' '' ./internal/storage/home -run TimedOutUndoes
mutant bar-bulk storage/state/bulk.go 's.Bars(b.Awaited) ||' '' ./internal/storage/home -run TimedOutUndoes
mutant bar-withdrawn gateway/write/awaited.go 'ok && withdrawn()' 'ok && !withdrawn()' ./internal/storage/home -run WithdrawnOnItsWay
mutant bar-starves storage/home/overtaken.go 'range parts {' 'range parts[:0] {' ./internal/storage/home -run SteadyDeletes
