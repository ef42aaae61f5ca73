# shellcheck shell=bash
# A call that was given up reads nothing of a query that starts again.
mutant call-reads-query gateway/round.go ':= gw.cfg.Endpoint.Call' ':= q.gw.cfg.Endpoint.Call' ./internal/gateway -run InFlightReads
